package objectstore

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// recordingTransport answers each request itself, and sends nothing.
type recordingTransport struct {
	requests []*http.Request
	respond  func(http.ResponseWriter, *http.Request)
}

func (t *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.requests = append(t.requests, request)
	recorder := httptest.NewRecorder()
	t.respond(recorder, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func openRecordedBucket(t *testing.T, parameters string, respond func(http.ResponseWriter, *http.Request)) (Store, *recordingTransport, error) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "")
	transport := &recordingTransport{respond: respond}
	store, err := openBucket(&url.URL{Scheme: "s3", Host: "backups", RawQuery: parameters}, transport)
	return store, transport, err
}

const loopbackParameters = "endpoint=http://127.0.0.1:1"

func TestRequestsForAnAWSEndpointStayInItsRegion(t *testing.T) {
	respond := func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusNoContent) }
	for _, host := range []string{"s3.eu-central-1.amazonaws.com", "s3.dualstack.eu-central-1.amazonaws.com", "s3.us-east-1.amazonaws.com"} {
		store, transport, err := openRecordedBucket(t, "endpoint=https://"+host, respond)
		if err != nil {
			t.Fatal(err)
		}
		if err := store.Delete(t.Context(), "key"); err != nil || len(transport.requests) != 1 || transport.requests[0].URL.Host != "backups."+host {
			t.Errorf("Delete at %s = %v with the requests %v, expected one to that host", host, err, transport.requests)
		}
	}
	for _, parameters := range []string{"endpoint=https://s3.eu-future-9.amazonaws.com", "endpoint=https://s3.eu-central-1.amazonaws.com&region=eu"} {
		if _, transport, err := openRecordedBucket(t, parameters, respond); !errors.Is(err, ErrConfiguration) || len(transport.requests) > 0 {
			t.Errorf("the error for %s is %v after the requests %v, expected ErrConfiguration and none", parameters, err, transport.requests)
		}
	}
}

func TestOnlyAnS3ErrorReportsAMissingObject(t *testing.T) {
	for body, isMissing := range map[string]bool{"": false, "<html></html>": false, "<Error><Code>NoSuchKey</Code></Error>": true} {
		store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusNotFound)
			_, _ = io.WriteString(writer, body)
		})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			reader, _ := store.Open(t.Context(), "key")
			defer reader.Close()
			if _, err := io.ReadAll(reader); err == nil || errors.Is(err, ErrNotFound) != isMissing {
				t.Errorf("the read with the body %q = %v, expected an error that is ErrNotFound: %t", body, err, isMissing)
			}
		})
	}
}

func TestListingMarksArchivedObjects(t *testing.T) {
	store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "<ListBucketResult><Contents><Key>data/old</Key><Size>5</Size><StorageClass>GLACIER</StorageClass></Contents>"+
			"<Contents><Key>data/new</Key><Size>5</Size><StorageClass>GLACIER_IR</StorageClass></Contents></ListBucketResult>")
	})
	if err != nil {
		t.Fatal(err)
	}
	if sizes, err := store.List(t.Context(), "data"); err != nil || sizes["data/old"] != ArchivedSize || sizes["data/new"] != 5 {
		t.Errorf("List = %v, %v, expected ArchivedSize only for data/old", sizes, err)
	}
}

func TestUploadTimesOutOnlyWithoutProgress(t *testing.T) {
	for delay, isSuccess := range map[time.Duration]bool{requestTimeout / 2: true, 2 * requestTimeout: false} {
		store, _, err := openRecordedBucket(t, loopbackParameters, func(_ http.ResponseWriter, request *http.Request) {
			for err := error(nil); err == nil; err = errors.Join(err, context.Cause(request.Context())) {
				time.Sleep(delay)
				_, err = request.Body.Read(make([]byte, 1))
			}
		})
		if err != nil {
			t.Fatal(err)
		}
		synctest.Test(t, func(t *testing.T) {
			if err := store.Put(t.Context(), "key", strings.NewReader("0123456789"), 10); (err == nil) != isSuccess {
				t.Errorf("Put at one byte per %v = %v, expected success: %t", delay, err, isSuccess)
			}
		})
	}
}

func TestPartsHoldMoreThanTheExpectedSize(t *testing.T) {
	const maxPartCount = 10_000
	for _, expectedBytes := range []uint64{0, 9e9, 80e9, 461e9, 5e12} {
		var sumBytes uint64
		for index := range maxPartCount {
			partBytes := computePartBytes(expectedBytes, index)
			if sumBytes <= expectedBytes && partBytes != computePartBytes(expectedBytes, 0) || partBytes > maxPartBytes {
				t.Fatalf("part %d of %d bytes has %d bytes, expected the size of the first, and at most 5 GiB", index, expectedBytes, partBytes)
			}
			sumBytes += uint64(partBytes)
		}
		if sumBytes < max(expectedBytes*3/2, 170e9) {
			t.Errorf("the parts for %d bytes hold %d, expected half as much again and at least 170 GB", expectedBytes, sumBytes)
		}
	}
}

func TestUploadSizesItsPartsByTheExpectedSize(t *testing.T) {
	var partSizes []int64
	store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			partSizes = append(partSizes, request.ContentLength)
		} else {
			_, _ = io.WriteString(writer, "<Result><Bucket>backups</Bucket><UploadId>1</UploadId></Result>")
		}
	})
	if err == nil {
		err = store.Put(t.Context(), "key", strings.NewReader(strings.Repeat("x", 25e6)), 80e9)
	}
	if err != nil || len(partSizes) != 3 || partSizes[0] != 10e6 || partSizes[1] != 10e6 {
		t.Errorf("Put = %v with the parts %v, expected two of 10 MB and the rest", err, partSizes)
	}
}

func TestSkewedClockIsNoErrorOfTheConfiguration(t *testing.T) {
	for code, isPermanent := range map[string]bool{"RequestTimeTooSkewed": false, "AccessDenied": true} {
		store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusForbidden)
			_, _ = io.WriteString(writer, "<Error><Code>"+code+"</Code></Error>")
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := store.Delete(t.Context(), "key"); err == nil || errors.Is(err, ErrConfiguration) != isPermanent {
			t.Errorf("the deletion with the code %s = %v, expected an error that is ErrConfiguration: %t", code, err, isPermanent)
		}
	}
}

func TestDeletionOfAMissingObjectSucceeds(t *testing.T) {
	store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(writer, "<Error><Code>NoSuchKey</Code></Error>")
	})
	if err == nil {
		err = store.Delete(t.Context(), "key")
	}
	if err != nil {
		t.Errorf("the deletion = %v, expected no error", err)
	}
}

func TestExpiredSessionTokenFailsEachCallWithARetryableError(t *testing.T) {
	store, _, err := openRecordedBucket(t, loopbackParameters, func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusBadRequest)
		_, _ = io.WriteString(writer, "<Error><Code>ExpiredToken</Code><Message>The provided token has expired.</Message></Error>")
	})
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		reader, _ := store.Open(t.Context(), "key")
		defer reader.Close()
		_, readErr := io.ReadAll(reader)
		_, listErr := store.List(t.Context(), "data")
		errorsByCall := map[string]error{
			"Read": readErr, "List": listErr, "Put": store.Put(t.Context(), "key", strings.NewReader("value"), 5), "Delete": store.Delete(t.Context(), "key"),
		}
		for call, err := range errorsByCall {
			if err == nil || errors.Is(err, ErrNotFound) || errors.Is(err, ErrConfiguration) || !strings.Contains(err.Error(), "token has expired") {
				t.Errorf("%s = %v, expected a retryable error that names the expired token", call, err)
			}
		}
	})
}
