package backuprepository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"

	"sunkv/internal/control/backupfile"
)

// countingWriter counts the bytes that output has accepted.
type countingWriter struct {
	output    io.Writer
	byteCount uint64
}

func (w *countingWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.byteCount += uint64(count)
	return count, err
}

// writeObject stores what fill writes, or nothing if that fails.
func (r *Repository) writeObject(ctx context.Context, key string, expectedBytes uint64, fill func(io.Writer) error) (storedBytes uint64, err error) {
	reader, writer := io.Pipe()
	putErrors := make(chan error, 1)
	go func() {
		err := r.nameObject(key, r.store.Put(ctx, key, reader, expectedBytes))
		reader.CloseWithError(err)
		putErrors <- err
	}()
	counter := &countingWriter{output: writer}
	err = r.encrypt(counter, fill)
	writer.CloseWithError(err)
	return counter.byteCount, cmp.Or(err, <-putErrors)
}

func (r *Repository) encrypt(output io.Writer, fill func(io.Writer) error) error {
	if r.cipher.identity == nil {
		return fill(output)
	}
	encrypted, err := age.Encrypt(output, r.cipher.identity.Recipient())
	if err == nil {
		err = fill(encrypted)
	}
	if err != nil {
		return err
	}
	return encrypted.Close()
}

// storeReader keeps the store's error, which age does not always wrap.
type storeReader struct {
	io.ReadCloser
	err error
}

func (r *storeReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		r.err = err
	}
	return count, err
}

// classifyError takes an error of decryption for damage, unless the store has failed.
func (r *storeReader) classifyError(err error) error {
	if err == nil || err == io.EOF { //nolint:errorlint // age wraps io.EOF for a truncated object.
		return err
	}
	return cmp.Or(r.err, fmt.Errorf("%w: %s", backupfile.ErrDamaged, err.Error()))
}

type decryptingReader struct {
	*storeReader
	plaintext io.Reader
}

func (r decryptingReader) Read(buffer []byte) (int, error) {
	count, err := r.plaintext.Read(buffer)
	return count, r.classifyError(err)
}

func (r *Repository) openObject(ctx context.Context, key string) (io.ReadCloser, error) {
	location := r.resolveKey(key)
	if r.cipher.identity == nil && FindMoveCount(location.Key) > 0 {
		return location.openCopy(ctx)
	}
	object, err := location.open(ctx)
	if err != nil || r.cipher.identity == nil {
		return object, err
	}
	return decryptObject(object, r.cipher.identity)
}

// decryptObject closes object if it fails.
func decryptObject(object io.ReadCloser, identities ...age.Identity) (io.ReadCloser, error) {
	input := &storeReader{ReadCloser: object}
	plaintext, err := age.Decrypt(input, identities...)
	if err != nil {
		object.Close()
		return nil, input.classifyError(fmt.Errorf("decrypt: %w", err))
	}
	return decryptingReader{storeReader: input, plaintext: plaintext}, nil
}
