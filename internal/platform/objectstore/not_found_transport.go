package objectstore

import (
	"bytes"
	"encoding/xml"
	"errors"
	"io"
	"net/http"
)

const maxErrorBytes = 64 << 10

// notFoundTransport fails a request whose reply has the status 404 without an S3 error, such as that of a load balancer.
// The S3 library would take it for a missing object or bucket, which no attempt is repeated for.
type notFoundTransport struct{ http.RoundTripper }

func (t notFoundTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusNotFound {
		return response, err
	}
	defer response.Body.Close()
	var document struct {
		XMLName xml.Name `xml:"Error"`
		Code    string
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	if err != nil || xml.Unmarshal(body, &document) != nil || document.Code == "" {
		return nil, errors.New("the reply has the status 404 without an S3 error code: expected an S3 service at the endpoint")
	}
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, nil
}
