package command

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"sunkv/internal/kv"
)

func TestFieldExpiryMatchesModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		// expiries has 0 for a field without expiry.
		expiries := make(map[int]int64)
		for range 600 {
			h.now += random.Int64N(60)
			maps.DeleteFunc(expiries, func(_ int, expiry int64) bool { return expiry != 0 && expiry <= h.now })
			field, ttl := random.IntN(150), 1+random.Int64N(600)
			expiry, exists := expiries[field]
			switch random.IntN(12) {
			case 0:
				h.addNumbered(fmt.Sprintf("HSETEX h PX %d FIELDS %d", ttl, field), "%d 1", field)
				for index := range field {
					expiries[index] = h.now + ttl
				}
			case 1, 2:
				h.call("HPEXPIRE h %d FIELDS 1 %d", ttl, field)
				if exists {
					expiries[field] = h.now + ttl
				}
			case 3:
				h.call("HSET h %d 1", field/10)
				expiries[field/10] = 0
			case 4:
				h.call("HINCRBY h %d 1", field)
				expiries[field] = expiry
			case 5:
				h.call("HDEL h %d; RENAME h other; RENAME other h", field)
				delete(expiries, field)
			case 6:
				h.shard.Maintain(Machine{}, h.now)
			case 7:
				h.expect("HLEN h", fmt.Sprint(":", len(expiries)))
			case 8:
				h.expect("EXISTS h", fmt.Sprint(":", min(len(expiries), 1)))
			case 9:
				if scanned, listed := h.call("HSCAN h 0 COUNT 1000").Elements[1], h.call("HKEYS h"); len(scanned.Elements) != 2*len(expiries) || len(listed.Elements) != len(expiries) {
					t.Fatalf("seed %d: HSCAN returned %s and HKEYS %s, expected %v", seed, scanned, listed, expiries)
				}
			default:
				if !exists {
					expiry = fieldMissing
				}
				h.expect(fmt.Sprint("HPEXPIRETIME h FIELDS 1 ", field), fmt.Sprintf("[:%d]", cmp.Or(expiry, fieldNoExpiry)))
			}
		}
		h.addNumbered("HPEXPIRE h 300 NX FIELDS 150", "%d", 150)
		h.finishMaintenance()
		h.expectNoRecords()
	}
}

func TestOnlyALogEntryExpiresAField(t *testing.T) {
	h := newHarness(t)
	h.expect("HSET h kept v; HSETEX h PX 10 FIELDS 1 due v", "[:1 :1]")
	for text, expected := range map[string]kv.ReadStatus{
		"HGET h kept": kv.ReadDone, "TYPE h": kv.ReadDone,
		"HGET h due": kv.ReadNeedsWrite, "HLEN h": kv.ReadNeedsWrite, "HGETALL h": kv.ReadNeedsWrite, "WATCH h": kv.ReadNeedsWrite,
	} {
		if _, status := (Machine{}).Read(h.shard, h.now+10, h.encode(text).Payload, nil); status != expected {
			t.Errorf("%s has the status %d, expected %d", text, status, expected)
		}
	}
}

func TestExpiredFieldsDoNotCountAgainstTheWorkLimit(t *testing.T) {
	h := newHarness(t)
	h.addNumbered("HSET h", "kept%d v", 1500)
	h.addNumbered("HSETEX h PX 100000 FIELDS 1000", "late%d v", 2000)
	expected := h.call("HGETALL h").String()
	h.addNumbered("HSETEX h PX 10 FIELDS 1000", "small%d v", 3000)
	for index := range 100 {
		h.call("HSETEX h PX 20 FIELDS 1 large%d %s", index, strings.Repeat("v", largeValueBytes))
	}
	h.now += 20
	h.expect("HGETALL h", expected)
	h.expect("HGETALL h", expected)
	h.isFormat3 = true
	h.expect("HGETALL h", "-"+errTooMuchWork.Error())
}
