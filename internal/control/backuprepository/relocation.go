package backuprepository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"

	"sunkv/internal/platform/objectstore"
)

// A layer moves to another destination under another key, because two URLs can name one store. That key depends only on
// the layer and the region, so a repeated or a stale move writes the same objects and manifests.

// copyPrefixBytes is the length of a result of formatCopyPrefix.
const copyPrefixBytes = len(idLayout) + len("-") + 16

// formatCopyPrefix returns the start of the base name of each copy of the layer key.
func formatCopyPrefix(key string) string {
	sum := sha256.Sum256([]byte(key))
	return fmt.Sprintf("%s-%x", FindWriterID(key), sum[:8])
}

// FormatCopyKey returns the key in directory to which the layer key moves in the destination of region.
func FormatCopyKey(directory, key, region string) string {
	sum := sha256.Sum256([]byte(region))
	return fmt.Sprintf("%s/%s-%x.layer", directory, formatCopyPrefix(key), sum[:4])
}

// isReferenced reports whether AddReferences has added key, or the layer of which key is a copy. A manifest can
// thus change to that copy during a deletion.
func isReferenced(references map[string]bool, key string) bool {
	name := path.Base(key)
	return references[key] || references[name[:min(len(name), copyPrefixBytes)]]
}

// copyObject writes the stored bytes of key to output, without decrypting them.
func (r *Repository) copyObject(ctx context.Context, key string, output io.Writer) error {
	object, err := r.store.Open(ctx, key)
	if err == nil {
		defer object.Close()
		_, err = io.Copy(output, object)
	}
	return r.nameObject(key, err)
}

// CopyLayer succeeds once it has read the same bytes from layer and from targetKey in target. It never replaces an
// object. All bytes that it reads pass through a result of limitWriter.
func (r *Repository) CopyLayer(ctx context.Context, layer *Layer, target *Repository, targetKey string, limitWriter func(io.Writer) io.Writer) error {
	expected, actual := sha256.New(), sha256.New()
	err := target.CheckExists(ctx, targetKey)
	isNew := errors.Is(err, objectstore.ErrNotFound)
	if isNew {
		_, err = target.withoutCipher().writeObject(ctx, targetKey, layer.StoredBytes, func(output io.Writer) error {
			return r.copyObject(ctx, layer.Key, limitWriter(io.MultiWriter(output, expected)))
		})
	} else if err == nil {
		err = r.copyObject(ctx, layer.Key, limitWriter(expected))
	}
	if err == nil {
		err = target.copyObject(ctx, targetKey, limitWriter(actual))
	}
	if err != nil || bytes.Equal(expected.Sum(nil), actual.Sum(nil)) {
		return err
	}
	if err = errors.New("it differs from the layer " + layer.Key); isNew {
		err = errors.Join(err, target.store.Delete(ctx, targetKey))
	}
	return target.nameObject(targetKey, err)
}
