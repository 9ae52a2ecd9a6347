package backuprepository

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strings"

	"sunkv/internal/control/operation"
	"sunkv/internal/platform/objectstore"
)

// claimDirectory holds the claims. A claim is a Summary with only a cluster id and a namespace.
const claimDirectory = "claims"

// computeNamespacePrefix returns the start of each namespace in which a cluster writes through location.
func computeNamespacePrefix(clusterID uint64, location string) string {
	sum := sha256.Sum256(fmt.Append(nil, clusterID, " ", location))
	return fmt.Sprintf("data-%x", sum[:8])
}

// OwnsNamespace reports whether the namespace of summary was chosen for this URL. That of a copied summary belongs to
// the original, which can share a region's destination with r.
func (r *Repository) OwnsNamespace(summary *Summary) bool {
	// Version 5 has hashed the URL as it was spelled.
	return summary != nil && (strings.HasPrefix(summary.Namespace, computeNamespacePrefix(summary.ClusterId, normalizeLocation(r.location))) ||
		strings.HasPrefix(summary.Namespace, computeNamespacePrefix(summary.ClusterId, r.location)))
}

// HashLocation is equal for the spellings of one valid URL.
func HashLocation(location string) uint64 {
	sum := sha256.Sum256([]byte(normalizeLocation(location)))
	return binary.BigEndian.Uint64(sum[:])
}

// normalizeLocation returns one spelling for the URLs that differ only in slashes, escapes or the signing region.
func normalizeLocation(location string) string {
	parsed, _ := url.Parse(location) // Open has validated it.
	normalized := parsed.Scheme + "://" + parsed.Host + strings.TrimSuffix(path.Clean("/"+parsed.Path), "/")
	if endpoint := parsed.Query().Get("endpoint"); endpoint != "" {
		normalized += "?endpoint=" + strings.TrimRight(endpoint, "/")
	}
	return normalized
}

// readSummaries returns the claims or the leases in directory, by key.
func (r *Repository) readSummaries(ctx context.Context, directory string) (map[string]*Summary, error) {
	sizes, err := r.ListObjects(ctx, directory)
	summaries := map[string]*Summary{}
	for key := range sizes {
		if !IsID(FindWriterID(key)) {
			continue
		}
		summary := &Summary{}
		if err := r.withoutCipher().ReadMessage(ctx, key, summary); err == nil {
			summaries[key] = summary
		} else if !errors.Is(err, objectstore.ErrNotFound) {
			return nil, err
		}
	}
	return summaries, err
}

// requireNoOtherClaim returns ErrConflict if a cluster other than clusterID has begun a backup to r.
func (r *Repository) requireNoOtherClaim(ctx context.Context, clusterID uint64) error {
	claims, err := r.readSummaries(ctx, claimDirectory)
	for key, claim := range claims {
		if claim.ClusterId != clusterID {
			return operation.NewError(operation.ErrConflict, "another cluster has begun a backup to the destination: choose another prefix, or delete %s/%s if that cluster no longer uses it", r.name, key)
		}
	}
	return err
}

// ClaimNamespace returns the namespace of a backup with id that can inherit none. It is that of an earlier attempt, whose
// objects retention thus finds, or else a new one. If isFirst, at most one of several clusters succeeds, because each
// lists the claims after writing its own.
func (r *Repository) ClaimNamespace(ctx context.Context, clusterID uint64, id string, isFirst bool) (string, error) {
	claims, err := r.readSummaries(ctx, claimDirectory)
	if err != nil {
		return "", err
	}
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(claims)), func(key string) bool { return claims[key].ClusterId != clusterID || !r.OwnsNamespace(claims[key]) })
	if len(keys) == 0 && isFirst {
		// The claim of a cluster that may not delete objects would remain, and block the other cluster too.
		err = r.requireNoOtherClaim(ctx, clusterID)
	}
	if err != nil {
		return "", err
	}
	if len(keys) == 0 {
		key := NewKey(claimDirectory, id, "claim")
		keys, claims[key] = []string{key}, &Summary{ClusterId: clusterID, Namespace: computeNamespacePrefix(clusterID, normalizeLocation(r.location)) + "-" + strings.ToLower(rand.Text()[:12])}
		err = r.withoutCipher().WriteMessage(ctx, key, claims[key])
	}
	if err == nil && isFirst {
		if err = r.requireNoOtherClaim(ctx, clusterID); errors.Is(err, operation.ErrConflict) {
			err = errors.Join(err, r.nameObject(keys[0], r.store.Delete(ctx, keys[0])))
		}
	}
	return claims[keys[0]].Namespace, err
}

// DeleteClaims deletes the claims for the namespace of summary, which is stored and takes their place.
func (r *Repository) DeleteClaims(ctx context.Context, summary *Summary) error {
	claims, err := r.readSummaries(ctx, claimDirectory)
	for key, claim := range claims {
		if claim.Namespace == summary.Namespace {
			err = errors.Join(err, r.nameObject(key, r.store.Delete(ctx, key)))
		}
	}
	return err
}

// WriteMarker stores an object without content, by which other nodes verify that they see the same destination.
func (r *Repository) WriteMarker(ctx context.Context, key string) error {
	return r.withoutCipher().WriteMessage(ctx, key, &Summary{})
}
