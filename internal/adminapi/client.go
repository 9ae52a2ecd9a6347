package adminapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
)

// DefaultAddress is the admin address of a node with default flags, and of the first node of `sunkv dev`.
const DefaultAddress = "127.0.0.1:7001"

const maxErrorBodyBytes = 64 << 10

// Error is a reply with a status other than 2xx, and also that reply's JSON body.
type Error struct {
	StatusCode int    `json:"-"`
	Message    string `json:"error"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an Error with an HTTP status code.
func Errorf(statusCode int, format string, arguments ...any) error {
	return &Error{StatusCode: statusCode, Message: fmt.Sprintf(format, arguments...)}
}

// HasStatus reports whether err is a reply with statusCode.
func HasStatus(err error, statusCode int) bool {
	reply, ok := errors.AsType[*Error](err)
	return ok && reply.StatusCode == statusCode
}

// Client calls one node's admin API. It is safe for concurrent use. Only a call's context limits its duration.
type Client struct {
	address    string
	scheme     string
	password   string
	httpClient *http.Client
}

var plainHTTPClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// NewClient returns a client for the admin API at address (HOST:PORT), without TLS.
func NewClient(address string) *Client {
	return &Client{address: address, scheme: "http", httpClient: plainHTTPClient}
}

// NewTLSClient returns a client for a secured node.
func NewTLSClient(address string, tlsConfig *tls.Config, password string) *Client {
	return &Client{address: address, scheme: "https", password: password, httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig}}}
}

// Get requests path, which may have a query, and decodes the JSON reply into reply unless that is nil.
func (c *Client) Get(ctx context.Context, path string, reply any) error {
	return c.Upload(ctx, http.MethodGet, path, "", nil, reply)
}

// Post sends request as JSON, and decodes the reply like Get.
func (c *Client) Post(ctx context.Context, path string, request, reply any) error {
	return c.sendJSON(ctx, http.MethodPost, path, request, reply)
}

// Patch sends request as JSON, and decodes the reply like Get.
func (c *Client) Patch(ctx context.Context, path string, request, reply any) error {
	return c.sendJSON(ctx, http.MethodPatch, path, request, reply)
}

func (c *Client) sendJSON(ctx context.Context, method, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return fmt.Errorf("encode the body of %s %s: %w", method, path, err)
	}
	return c.Upload(ctx, method, path, "application/json", bytes.NewReader(body), reply)
}

// Upload streams body, and decodes the reply like Get.
func (c *Client) Upload(ctx context.Context, method, path, contentType string, body io.Reader, reply any) error {
	replyBody, err := c.Stream(ctx, method, path, contentType, body)
	if err != nil {
		return err
	}
	defer replyBody.Close()
	if reply != nil {
		err = json.NewDecoder(replyBody).Decode(reply)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, replyBody)
	}
	if err != nil {
		return fmt.Errorf("read the reply to %s %s from %s: %w", method, path, c.address, err)
	}
	return nil
}

// Stream streams body, which may be nil, and returns the body of a successful reply. The caller closes it.
func (c *Client) Stream(ctx context.Context, method, path, contentType string, body io.Reader) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.scheme+"://"+c.address+path, body)
	if err != nil {
		return nil, fmt.Errorf("admin address %q: expected HOST:PORT: %w", c.address, err)
	}
	if contentType != "" {
		request.Header.Set("Content-Type", contentType)
	}
	if c.password != "" {
		request.SetBasicAuth("admin", c.password)
	}
	response, err := c.httpClient.Do(request)
	if urlError, ok := errors.AsType[*url.Error](err); ok {
		err = urlError.Err
	}
	if err != nil {
		return nil, fmt.Errorf("no reply from the admin API at %s: %w", c.address, err)
	}
	if response.StatusCode/100 == 2 {
		return response.Body, nil
	}
	defer response.Body.Close()
	return nil, c.decodeError(response)
}

func (c *Client) decodeError(response *http.Response) error {
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
	reply := &Error{StatusCode: response.StatusCode}
	if bytes.Contains(body, []byte("HTTP request to an HTTPS server")) {
		reply.Message = fmt.Sprintf("the node at %s is secured: pass --certs-dir", c.address)
		return reply
	}
	if json.Unmarshal(body, reply) != nil || reply.Message == "" {
		reply.Message = fmt.Sprintf("%s %s at %s: %s: %.200q", response.Request.Method, response.Request.URL.Path, c.address,
			response.Status, strings.TrimSpace(string(body)))
	}
	return reply
}
