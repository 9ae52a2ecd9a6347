package backuprepository

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/platform/objectstore"
)

// An encrypted backup also encrypts the layers that it moves for an unencrypted one. Neither the summary of that backup nor
// the manifests of its other destinations can name the key, so a reader recognizes such a copy by its header.

const ageHeaderPrefix = "age-encryption.org/"

// openAndDetectEncryption returns the stored bytes of the object.
func (l ObjectLocation) openAndDetectEncryption(ctx context.Context) (_ io.ReadCloser, isEncrypted bool, err error) {
	object, err := l.open(ctx)
	if err != nil {
		return nil, false, err
	}
	input := bufio.NewReader(object)
	prefix, err := input.Peek(len(ageHeaderPrefix))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, false, errors.Join(err, object.Close())
	}
	return struct {
		io.Reader
		io.Closer
	}{input, object}, string(prefix) == ageHeaderPrefix, nil
}

// openCopy returns the content of a copy of an unencrypted layer, which any key of this node may have encrypted.
func (l ObjectLocation) openCopy(ctx context.Context) (io.ReadCloser, error) {
	keys, err := loadIdentities()
	if err != nil {
		return nil, err
	}
	object, isEncrypted, err := l.openAndDetectEncryption(ctx)
	if !isEncrypted {
		return object, err
	}
	var identities []age.Identity
	for _, key := range keys {
		identities = append(identities, key)
	}
	if object, err = decryptObject(object, identities...); errors.Is(err, backupfile.ErrDamaged) {
		err = fmt.Errorf("%w: an encrypted backup has moved the layer, and either the node's %s lacks its key, or its header is damaged", objectstore.ErrConfiguration, KeyFileVariable)
	}
	return object, err
}
