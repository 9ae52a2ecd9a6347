package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/platform/mono"
	"sunkv/internal/platform/peer"
	"sunkv/internal/redis/spec"
	"sunkv/internal/shard"
	"sunkv/internal/topology"
)

// A record shard keeps the hashes of a dropped shard's ONCE tokens, apart from the name's record. They arrive in sorted runs,
// which are stored in pages. The key of a page is tokenPagePrefix, its expiry, the hash of the name, the run's id and its last hash.

const (
	// TokenHashVersion is the first version that keeps the hashes.
	TokenHashVersion = 7
	// TokenHashBytes is the size of one hash, and TokenPageBytes that of a full page.
	TokenHashBytes, TokenPageBytes = 8, 4 << 10
	// TokenHashLifetime allows for a difference between the cluster times of two nodes.
	TokenHashLifetime = spec.TokenRetention + 30*time.Second
	// pageExpiryStepMs rounds the pages' expiry up, so that a lookup passes few values of it.
	pageExpiryStepMs = 60_000
	// maxExpiredPageCount bounds one maintenance write.
	maxExpiredPageCount = 512
)

var tokenPagePrefix = []byte(topology.SystemShardPrefix + "tokens")

// HashToken returns the hash that stands for the record key of a token of the shard name.
func HashToken(name string, tokenKey []byte) uint64 {
	digest := sha256.Sum256(slices.Concat([]byte(name), tokenKey))
	return binary.BigEndian.Uint64(digest[:])
}

// StoreTokenHashes adds a part of a run to the hashes of name. Each part but the last must consist of full pages.
func (c *Catalog) StoreTokenHashes(name string, part *TokenHashes, deadline mono.Time, done func(error)) {
	if recordShard, ok := c.findRecordShard(name, func(_ *shard.Config, err error) { done(err) }); ok {
		c.store.submit(string(recordShard.Name), &Request{Key: []byte(name), StoredTokens: part}, deadline, func(_ *Result, err error) { done(err) })
	}
}

// FindDroppedTokens implements router.Catalog.
func (c *Catalog) FindDroppedTokens(name string, tokenKeys [][]byte, deadline mono.Time, done func(foundIndexes []uint64, err error)) {
	request := &Request{Key: []byte(name)}
	for _, key := range tokenKeys {
		request.QueriedTokens = append(request.QueriedTokens, HashToken(name, key))
	}
	if recordShard, ok := c.findRecordShard(name, func(_ *shard.Config, err error) { done(nil, err) }); ok {
		c.store.submit(string(recordShard.Name), request, deadline, func(result *Result, err error) { done(result.Indexes, err) })
	}
}

// encodePageKey returns the key, or a prefix of keys, with the first of a page's fields.
func encodePageKey(fields ...uint64) []byte {
	return appendUint64s(bytes.Clone(tokenPagePrefix), fields)
}

func appendUint64s(buffer []byte, values []uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// tokenRun identifies the pages of a run that have one expiry.
type tokenRun struct{ expiryMs, nameHash, id uint64 }

// findPage returns the first page from the key lower on, and a nil key if there is none.
func findPage(reader kv.Reader, lower []byte) (run tokenRun, key []byte) {
	reader.Scan(lower, encodePageKey(^uint64(0)), false, func(pageKey, _ []byte) bool {
		fields := pageKey[len(tokenPagePrefix):]
		run, key = tokenRun{binary.BigEndian.Uint64(fields), binary.BigEndian.Uint64(fields[8:]), binary.BigEndian.Uint64(fields[16:])}, bytes.Clone(pageKey)
		return false
	})
	return run, key
}

func storeTokenHashes(txn kv.Txn, name []byte, part *TokenHashes) {
	expiryMs := (max(txn.TimestampMs(), part.TimestampMs)+TokenHashLifetime.Milliseconds())/pageExpiryStepMs*pageExpiryStepMs + pageExpiryStepMs
	for hashes := range slices.Chunk(part.Hashes, TokenPageBytes/TokenHashBytes) {
		txn.Put(encodePageKey(uint64(expiryMs), kv.HashKey(name), uint64(part.RunId), hashes[len(hashes)-1]), appendUint64s(nil, hashes))
	}
	scheduleTokenExpiry(txn)
}

func scheduleTokenExpiry(txn kv.Txn) {
	first, _ := findPage(txn, tokenPagePrefix)
	txn.SetMaintenanceDue(int64(first.expiryMs))
}

// listTokenRuns skips the pages of other names, and all but the first page of each run.
func listTokenRuns(reader kv.Reader, nameHash uint64) (runs []tokenRun) {
	for lower := tokenPagePrefix; ; {
		switch run, key := findPage(reader, lower); {
		case key == nil:
			return runs
		case run.nameHash < nameHash:
			lower = encodePageKey(run.expiryMs, nameHash)
		case run.nameHash > nameHash:
			lower = encodePageKey(run.expiryMs + 1)
		default:
			runs, lower = append(runs, run), encodePageKey(run.expiryMs, nameHash, run.id+1)
		}
	}
}

func (r tokenRun) containsHash(reader kv.Reader, hash uint64) (isFound bool) {
	reader.Scan(encodePageKey(r.expiryMs, r.nameHash, r.id, hash), encodePageKey(r.expiryMs, r.nameHash, r.id+1), false, func(_, page []byte) bool {
		encoded := binary.BigEndian.AppendUint64(nil, hash)
		_, isFound = sort.Find(len(page)/TokenHashBytes, func(index int) int { return bytes.Compare(encoded, page[index*TokenHashBytes:][:TokenHashBytes]) })
		return false
	})
	return isFound
}

// findTokenHashes returns the indexes of the hashes that are stored for name.
func findTokenHashes(reader kv.Reader, name []byte, hashes []uint64) *Result {
	runs, result := listTokenRuns(reader, kv.HashKey(name)), &Result{}
	for index, hash := range hashes {
		if slices.ContainsFunc(runs, func(run tokenRun) bool { return run.containsHash(reader, hash) }) {
			result.Indexes = append(result.Indexes, uint64(index))
		}
	}
	return result
}

func deleteExpiredTokenPages(txn kv.Txn) {
	for range maxExpiredPageCount {
		run, key := findPage(txn, tokenPagePrefix)
		if key == nil || int64(run.expiryMs) > txn.TimestampMs() {
			break
		}
		txn.Delete(key)
	}
	scheduleTokenExpiry(txn)
}

// PlanMaintenance implements kv.StateMachine. Its write declares no name's key, because an expired hash may be found or not.
func (*Machine) PlanMaintenance(reader kv.Reader, _ int64, _ int) []kv.MaintenanceWrite {
	if _, key := findPage(reader, tokenPagePrefix); key == nil {
		return nil
	}
	return []kv.MaintenanceWrite{{Payload: peer.Marshal(&Request{ExpiresTokens: true}), Keys: kv.Keys{Hashes: []uint64{kv.HashKey(tokenPagePrefix)}}}}
}
