package objectstore_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"sunkv/internal/platform/objectstore"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
)

// startServer runs SeaweedFS on loopback, with the bucket "backups".
func startServer(t *testing.T) *url.URL {
	processcluster.RequireProgram(t, "weed", "version")
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_SESSION_TOKEN", "")
	basePort := processcluster.ReservePorts(t, 4)
	arguments := []string{"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=" + t.TempDir(), "-s3", "-s3.port.iceberg=0", "-volume.max=32"}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+10*index), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+10*index+1))
	}
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir = t.TempDir()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	endpoint := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", basePort)}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4("test", "secret", ""), Region: "us-east-1"})
	if err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the bucket exists", func() bool { return client.MakeBucket(t.Context(), "backups", minio.MakeBucketOptions{}) == nil })
	return endpoint
}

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
		if err := store.Put(t.Context(), key, bytes.NewReader(content)); err != nil {
			t.Fatal(err)
		}
		if actual, err := readObject(t, store, key); err != nil || !bytes.Equal(actual, content) {
			t.Fatalf("read %d bytes of %s with the error %v, expected the %d stored bytes", len(actual), key, err, size)
		}
		failing := io.MultiReader(bytes.NewReader(content), iotest.ErrReader(io.ErrClosedPipe))
		if err := store.Put(t.Context(), "data/failed", failing); !errors.Is(err, io.ErrClosedPipe) {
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
	var requestCount, truncationCount atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(startServer(t))
	proxy.ModifyResponse = func(response *http.Response) error {
		const maxResponseBytes = 5 << 20
		if response.ContentLength > maxResponseBytes {
			truncationCount.Add(1)
			response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
		}
		return nil
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1)%3 == 0 {
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	defer server.Close()
	checkContract(t, "s3://backups/prefix?endpoint="+server.URL)
	if truncationCount.Load() == 0 {
		t.Error("no response was truncated")
	}
}
