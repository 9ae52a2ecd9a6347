package objectstore

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"time"
)

// maxPageBytes limits one page of a listing, which has up to 1,000 keys of 1 KiB.
const maxPageBytes = 64 << 20

// listingTransport fails the request for a page of a listing unless the whole page arrives within timeout. The S3 library
// sets no timeout for a body, and takes any XML document for an empty last page, including an error with the status 200.
type listingTransport struct {
	http.RoundTripper
	timeout time.Duration
}

func (t listingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !request.URL.Query().Has("list-type") {
		return t.RoundTripper.RoundTrip(request)
	}
	ctx, cancel := context.WithTimeout(request.Context(), t.timeout)
	defer cancel()
	response, err := t.RoundTripper.RoundTrip(request.WithContext(ctx))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxPageBytes))
	if err == nil && response.StatusCode == http.StatusOK {
		err = xml.Unmarshal(body, &struct {
			XMLName xml.Name `xml:"ListBucketResult"`
		}{})
	}
	if err != nil {
		// The library would take io.EOF for a closed connection.
		return nil, fmt.Errorf("the reply is not a complete listing: %s", err.Error())
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
