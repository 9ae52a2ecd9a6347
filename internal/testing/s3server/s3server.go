// Package s3server runs SeaweedFS on loopback, as a real S3 service for tests.
package s3server

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
)

// The server accepts only these credentials, and has this bucket.
const KeyID, Secret, Bucket = "test", "secret", "backups"

// Environment gives a process the server's credentials.
var Environment = []string{"AWS_ACCESS_KEY_ID=" + KeyID, "AWS_SECRET_ACCESS_KEY=" + Secret, "AWS_SESSION_TOKEN="}

// Start returns the endpoint of a server that runs until the end of the test.
func Start(t testing.TB) *url.URL {
	processcluster.RequireProgram(t, "weed", "version")
	basePort := processcluster.ReservePorts(t, 4)
	arguments := []string{"-logtostderr", "server", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-dir=" + t.TempDir(), "-s3", "-s3.port.iceberg=0",
		"-volume.max=32", "-volume.minFreeSpace=0"}
	for index, service := range []string{"s3", "master", "volume", "filer"} {
		arguments = append(arguments, fmt.Sprintf("-%s.port=%d", service, basePort+10*index), fmt.Sprintf("-%s.port.grpc=%d", service, basePort+10*index+1))
	}
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Env = t.TempDir(), append(os.Environ(), Environment...)
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	endpoint := &url.URL{Scheme: "http", Host: fmt.Sprint("127.0.0.1:", basePort)}
	client, err := minio.New(endpoint.Host, &minio.Options{Creds: credentials.NewStaticV4(KeyID, Secret, ""), Region: "us-east-1"})
	if err != nil {
		t.Fatal(err)
	}
	testwait.Until(t, "the bucket exists", func() bool {
		_ = client.MakeBucket(t.Context(), Bucket, minio.MakeBucketOptions{}) // The check below decides.
		exists, _ := client.BucketExists(t.Context(), Bucket)
		return exists
	})
	return endpoint
}

// FaultyProxy forwards requests to a server, and injects the faults of an overloaded one.
type FaultyProxy struct {
	URL string
	// FailurePeriod, unless it is 0, answers one of that many requests with the status 503.
	FailurePeriod atomic.Int64
	// FailureCount and TruncationCount count the refused requests and the interrupted responses.
	FailureCount, TruncationCount atomic.Int64
}

// StartFaultyProxy returns a proxy that interrupts each response after maxResponseBytes.
func StartFaultyProxy(t testing.TB, endpoint *url.URL, maxResponseBytes int64) *FaultyProxy {
	faults, proxy := &FaultyProxy{}, httputil.NewSingleHostReverseProxy(endpoint)
	proxy.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.ContentLength > maxResponseBytes {
			faults.TruncationCount.Add(1)
			response.Body = http.MaxBytesReader(nil, response.Body, maxResponseBytes)
		}
		return nil
	}
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if period := faults.FailurePeriod.Load(); period > 0 && requestCount.Add(1)%period == 0 {
			faults.FailureCount.Add(1)
			writer.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(server.Close)
	faults.URL = server.URL
	return faults
}
