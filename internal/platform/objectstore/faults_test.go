package objectstore

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

const firstPage = "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken><Contents><Key>data/old</Key></Contents></ListBucketResult>"

func TestListingRepeatsAPageThatIsNoListing(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for _, body := range []string{"<Error><Code>InternalError</Code></Error>", "<html></html>", ""} {
		var hasFailed atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case !request.URL.Query().Has("continuation-token"):
				fmt.Fprint(writer, firstPage)
			case hasFailed.Swap(true):
				fmt.Fprint(writer, "<ListBucketResult><Contents><Key>data/new</Key></Contents></ListBucketResult>")
			default:
				fmt.Fprint(writer, body)
			}
		}))
		defer server.Close()
		store, err := Open("s3://backups?endpoint=" + server.URL)
		if err != nil {
			t.Fatal(err)
		}
		if sizes, err := store.List(t.Context(), "data"); len(sizes) != 2 || err != nil {
			t.Errorf("List after the page %q = %v, %v, expected 2 keys", body, sizes, err)
		}
	}
}

func TestStalledPageTimesOut(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, firstPage[:10])
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	}))
	defer server.Close()
	client := &http.Client{Transport: listingTransport{RoundTripper: server.Client().Transport, timeout: 50 * time.Millisecond}}
	response, err := client.Get(server.URL + "?list-type=2")
	if err == nil {
		response.Body.Close()
	}
	if err == nil || !strings.Contains(err.Error(), "deadline exceeded") {
		t.Errorf("the request for a stalled page = %v, expected a timeout", err)
	}
}

// The open of a FIFO without a writer blocks, like that of a file on an unresponsive mount.
func TestBlockedDirectoryTimesOut(t *testing.T) {
	store := directoryStore{root: t.TempDir(), timeout: 50 * time.Millisecond}
	if err := syscall.Mkfifo(filepath.Join(store.root, "blocked"), 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := store.Open(t.Context(), "blocked")
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	_, readErr := io.ReadAll(reader)
	_, listErr := store.List(t.Context(), "blocked")
	for _, err := range []error{readErr, listErr} {
		if err == nil || !strings.Contains(err.Error(), "has not responded") {
			t.Errorf("the error is %v, expected a timeout", err)
		}
	}
}

// selectRegion only parses the name, so this test contacts no host.
func TestRegionOfAnAWSEndpointPrecedesThatOfTheNode(t *testing.T) {
	t.Setenv("AWS_REGION", "us-west-2")
	for host, expected := range map[string]string{"s3.eu-central-1.amazonaws.com": "eu-central-1", "127.0.0.1:1": "us-west-2"} {
		if actual := selectRegion(nil, &url.URL{Host: host}); actual != expected {
			t.Errorf("the region of %s is %q, expected %q", host, actual, expected)
		}
	}
}

func TestAbandonedCallsOfADirectoryAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, resumption := directoryStore{root: t.Name(), timeout: fileTimeout}, make(chan struct{})
		var callCount atomic.Int32
		block := func() error { callCount.Add(1); <-resumption; return nil }
		runCalls := func(store directoryStore) error {
			reader := store.newWatchedReader(t.Context(), func(io.Writer) error { return block() })
			_, err := io.ReadAll(reader)
			return errors.Join(err, reader.Close(), store.runWithWatchdog(t.Context(), func(watchdog) error { return block() }))
		}
		for range maxAbandonedCallCount {
			if runCalls(store) == nil {
				t.Fatal("the blocked calls have succeeded")
			}
		}
		if count := callCount.Load(); count != maxAbandonedCallCount {
			t.Errorf("%d calls are blocked, expected %d", count, maxAbandonedCallCount)
		}
		if err := (directoryStore{root: "other", timeout: fileTimeout}).runWithWatchdog(t.Context(), func(watchdog) error { return nil }); err != nil {
			t.Errorf("the call to another directory = %v, expected no error", err)
		}
		close(resumption)
		synctest.Wait()
		if err := runCalls(store); err != nil {
			t.Errorf("the calls after the directory has responded = %v, expected no error", err)
		}
	})
}
