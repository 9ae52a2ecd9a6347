package admin

import (
	"errors"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
)

type goroutinePoster struct{}

func (goroutinePoster) Post(callback func()) { go callback() }

type doubleBody struct {
	Value int `json:"value"`
}

func startTestServer(t *testing.T, credentials *certs.Reloader) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(goroutinePoster{}, slog.New(slog.DiscardHandler))
	server.Handle("GET /readyz", func(*http.Request) (any, error) { return nil, nil })
	server.Handle("POST /double", func(request *http.Request) (any, error) {
		var body doubleBody
		if err := DecodeJSON(request, &body); err != nil {
			return nil, err
		}
		return Call(request.Context(), server, func() doubleBody { return doubleBody{2 * body.Value} })
	})
	go server.Serve(t.Context(), listener, credentials)
	return listener.Addr().String()
}

func TestClientReceivesRepliesAndErrors(t *testing.T) {
	client := adminapi.NewClient(startTestServer(t, nil))
	var reply doubleBody
	if err := client.Post(t.Context(), "/double", doubleBody{21}, &reply); err != nil || reply.Value != 42 {
		t.Errorf("reply is %+v, %v", reply, err)
	}
	err := client.Post(t.Context(), "/double", map[string]int{"amount": 1}, nil)
	if !adminapi.HasStatus(err, http.StatusBadRequest) || !strings.Contains(err.Error(), `"amount"`) {
		t.Errorf("an unknown field gave %v", err)
	}
	if err := client.Get(t.Context(), "/missing", nil); !adminapi.HasStatus(err, http.StatusNotFound) {
		t.Errorf("an unknown path gave %v", err)
	}
}

func TestLoopbackServerRefusesOtherSites(t *testing.T) {
	address := startTestServer(t, nil)
	for _, test := range []struct {
		name, host, header, value string
		expectedStatusCode        int
	}{
		{"same origin", address, "Sec-Fetch-Site", "same-origin", http.StatusOK},
		{"localhost", "localhost:1", "Accept", "*/*", http.StatusOK},
		{"cross-site", address, "Sec-Fetch-Site", "cross-site", http.StatusForbidden},
		{"other origin", address, "Origin", "http://other.test", http.StatusForbidden},
		{"DNS rebinding", "other.test:7001", "Sec-Fetch-Site", "same-origin", http.StatusForbidden},
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/double", strings.NewReader("{}"))
		request.Host = test.host
		request.Header.Set(test.header, test.value)
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != test.expectedStatusCode {
			t.Errorf("%s: status is %d, expected %d", test.name, response.StatusCode, test.expectedStatusCode)
		}
	}
}

func TestSecuredServerRequiresAdminPassword(t *testing.T) {
	directory := t.TempDir()
	if err := certs.Generate(directory, nil, time.Hour); err != nil {
		t.Fatal(err)
	}
	credentials, err := certs.NewReloader(filepath.Join(directory, certs.NodeDirectory))
	clientCaller, clientErr := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
	if err := errors.Join(err, clientErr); err != nil {
		t.Fatal(err)
	}
	address := startTestServer(t, credentials)
	for _, password := range []string{"", clientCaller.Password, credentials.Current().AdminPassword} {
		client := adminapi.NewTLSClient(address, credentials.PeerClient, password)
		err := client.Post(t.Context(), "/double", doubleBody{}, nil)
		if isAdmin := password == credentials.Current().AdminPassword; isAdmin && err != nil || !isAdmin && !adminapi.HasStatus(err, http.StatusUnauthorized) {
			t.Errorf("password %q gave %v", password, err)
		}
		if err := client.Get(t.Context(), "/readyz", nil); err != nil {
			t.Errorf("a health probe gave %v", err)
		}
	}
	if err := adminapi.NewClient(address).Get(t.Context(), "/readyz", nil); err == nil {
		t.Error("a request without TLS succeeded")
	}
}
