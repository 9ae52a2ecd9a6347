// Package objectstore stores immutable objects under a URL: in a bucket of an S3 service, or in a directory.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
)

var (
	// ErrNotFound classifies a read of a key without an object.
	ErrNotFound = errors.New("the object does not exist")
	// ErrConfiguration classifies an invalid URL, a missing bucket, and missing or refused credentials.
	ErrConfiguration = errors.New("invalid destination")
)

// ArchivedSize stands for the size of an object that cannot be read until it is retrieved from an archive.
const ArchivedSize = -1

// Store is safe for concurrent use, and fails a call that makes no progress. A key is a relative path with slashes.
type Store interface {
	// Put stores all of content, atomically and durably, or nothing. content may exceed expectedBytes by half, or have 170 GB.
	Put(ctx context.Context, key string, content io.Reader, expectedBytes uint64) error
	// Open returns the content of key. It or the first read fails with ErrNotFound if there is none.
	Open(ctx context.Context, key string) (io.ReadCloser, error)
	// List returns the size of each object in directory, by key. That of an object in an archive class is ArchivedSize.
	List(ctx context.Context, directory string) (map[string]int64, error)
	// Delete succeeds also if key has no object.
	Delete(ctx context.Context, key string) error
	// AbortUploads deletes what interrupted calls of Put have left in directory, for the keys that isAbandoned selects.
	AbortUploads(ctx context.Context, directory string, isAbandoned func(key string) bool) error
}

// Open returns the Store at s3://BUCKET/PREFIX or file:///DIRECTORY. It sends no request.
func Open(location string) (Store, error) {
	store, err := openStore(location)
	if err != nil {
		return nil, err
	}
	return breakerStore{Store: store, location: location}, nil
}

func openStore(location string) (Store, error) {
	parsed, err := url.Parse(location)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: the URL is malformed: expected s3://BUCKET/PREFIX or file:///DIRECTORY", ErrConfiguration)
	case parsed.User != nil:
		return nil, fmt.Errorf("%w: the URL contains credentials: expected them in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY of each node", ErrConfiguration)
	case parsed.Scheme == "s3" && parsed.Host != "" && parsed.Fragment == "":
		transport, err := sharedTransport()
		if err != nil {
			return nil, err
		}
		return openBucket(parsed, transport)
	case parsed.Scheme == "file" && parsed.Host+parsed.RawQuery+parsed.Fragment == "" && path.IsAbs(parsed.Path):
		return directoryStore{root: path.Clean(parsed.Path), timeout: fileTimeout}, nil
	}
	return nil, fmt.Errorf("%w: the URL is %.200q: expected s3://BUCKET/PREFIX or file:///DIRECTORY", ErrConfiguration, location)
}
