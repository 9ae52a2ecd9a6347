package objectstore_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"maps"
	"strings"
	"testing"
	"testing/iotest"

	"sunkv/internal/platform/objectstore"
	"sunkv/internal/testing/s3server"
)

func readObject(t *testing.T, store objectstore.Store, key string) ([]byte, error) {
	reader, err := store.Open(t.Context(), key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	return io.ReadAll(reader)
}

func checkContract(t *testing.T, location string) {
	store, err := objectstore.Open(location)
	if err != nil {
		t.Fatal(err)
	}
	sizes := map[string]int64{"data/small": 100, "data/multipart": 17 << 20}
	for key, size := range sizes {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		if err := store.Put(t.Context(), key, bytes.NewReader(content), uint64(size)); err != nil {
			t.Fatal(err)
		}
		if actual, err := readObject(t, store, key); err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("read %d bytes of %s with the error %v, expected the %d stored bytes", len(actual), key, err, size)
		}
		failing := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrClosedPipe))
		if err := store.Put(t.Context(), "data/failed", failing, 0); !errors.Is(err, io.ErrClosedPipe) {
			t.Fatalf("Put of a failing reader = %v, expected its error", err)
		}
	}
	if listed, err := store.List(t.Context(), "data"); err != nil || !maps.Equal(listed, sizes) {
		t.Fatalf("List = %v, %v, expected %v", listed, err, sizes)
	}
	if err := errors.Join(store.Delete(t.Context(), "data/small"), store.Delete(t.Context(), "data/small")); err != nil {
		t.Fatal(err)
	}
	if _, err := readObject(t, store, "data/small"); !errors.Is(err, objectstore.ErrNotFound) {
		t.Fatalf("read of a deleted object = %v, expected ErrNotFound", err)
	}
}

func TestDirectory(t *testing.T) { checkContract(t, "file://"+t.TempDir()+"/prefix") }

func TestBucketWithThrottlingAndDisconnects(t *testing.T) {
	for _, assignment := range s3server.Environment {
		name, value, _ := strings.Cut(assignment, "=")
		t.Setenv(name, value)
	}
	proxy := s3server.StartFaultyProxy(t, s3server.Start(t), 5<<20)
	proxy.FailurePeriod.Store(3)
	checkContract(t, "s3://backups/prefix?endpoint="+proxy.URL)
	if proxy.TruncationCount.Load() == 0 {
		t.Error("no response was truncated")
	}
	t.Setenv("AWS_SECRET_ACCESS_KEY", "other")
	store, err := objectstore.Open("s3://backups/prefix?endpoint=" + proxy.URL)
	if err == nil {
		_, err = store.List(t.Context(), "data")
	}
	if !errors.Is(err, objectstore.ErrConfiguration) {
		t.Errorf("List with a wrong secret = %v, expected ErrConfiguration", err)
	}
}

// Open sends no request, so this test contacts no host.
func TestOpenRefusesAnInvalidURL(t *testing.T) {
	t.Setenv("AWS_ENDPOINT_URL", "")
	t.Setenv("AWS_ENDPOINT_URL_S3", "")
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for location, expected := range map[string]string{
		"s3://bucket/prefix":                                `the endpoint is ""`,
		"s3://bucket?endpoint=http://127.0.0.1:1":           "lacks AWS_ACCESS_KEY_ID",
		"s3://bucket?secret=text":                           "expected endpoint or region",
		"s3://user:text@bucket":                             "contains credentials",
		"s3://bucket?endpoint=http://user:text@127.0.0.1:1": "contains credentials",
		"file://relative/path":                              "expected s3://",
		"ftp://bucket":                                      "expected s3://",
	} {
		if _, err := objectstore.Open(location); !errors.Is(err, objectstore.ErrConfiguration) || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open(%q) = %v, expected ErrConfiguration with %q", location, err, expected)
		}
	}
}
