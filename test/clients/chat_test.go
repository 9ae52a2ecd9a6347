package clients_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// chatBackend is the URL of a workspace at one process of the example.
type chatBackend string

func startChat(t *testing.T, binary, certsDirectory string, regions [][]string) chatBackend {
	arguments := []string{"-listen", "127.0.0.1:0", "-ca", filepath.Join(certsDirectory, "client", "ca.crt")}
	for _, addresses := range regions {
		arguments = append(arguments, "-region", strings.Join(addresses, ","))
	}
	credentials, loadErr := certs.LoadClient(filepath.Join(certsDirectory, "client"))
	process := exec.CommandContext(t.Context(), binary, arguments...)
	stdout, pipeErr := process.StdoutPipe()
	if err := errors.Join(loadErr, pipeErr); err != nil {
		t.Fatal(err)
	}
	process.Env = append(os.Environ(), "SUNKV_PASSWORD="+credentials.Password)
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() })
	var url string
	if _, err := fmt.Fscanf(stdout, "listening on %s\n", &url); err != nil {
		t.Fatal(err)
	}
	return chatBackend(url + "/workspaces/acme")
}

func (b chatBackend) open(ctx context.Context, method, path, body string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, string(b)+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	return http.DefaultClient.Do(request)
}

func (b chatBackend) call(ctx context.Context, method, path, body string, expectedStatus int) (string, error) {
	response, err := b.open(ctx, method, path, body)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != expectedStatus {
		err = fmt.Errorf("%s %s returned %s, expected %d: %s", method, path, response.Status, expectedStatus, content)
	}
	return strings.TrimSpace(string(content)), err
}

// countPostEvents expects the events of the messages m1, m2 and so on, until ctx ends.
func (b chatBackend) countPostEvents(ctx context.Context, eventCount *atomic.Int64) error {
	response, err := b.open(ctx, http.MethodGet, "/events?after=0", "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); strings.Contains(line, `"type":"posted"`) {
			if expected := fmt.Sprintf(`"message":"m%d"`, eventCount.Add(1)); !strings.Contains(line, expected) {
				return fmt.Errorf("event is %s, expected %s", line, expected)
			}
		}
	}
	if ctx.Err() == nil {
		return errors.New("the event stream ended")
	}
	return nil
}

// checkHistory pages through the channel, and expects each message once, newest first.
func (b chatBackend) checkHistory(t *testing.T, messageCount int) {
	for cursor, isFirst := "", true; isFirst || cursor != ""; isFirst = false {
		var page struct {
			Messages []struct{ ID, Body string }
			Next     string
		}
		content, err := b.call(t.Context(), http.MethodGet, "/channels/general/messages?count=7&cursor="+cursor, "", http.StatusOK)
		if err = errors.Join(err, json.Unmarshal([]byte(content), &page)); err != nil {
			t.Fatal(err)
		}
		for _, message := range page.Messages {
			if message.ID != fmt.Sprint("m", messageCount) || message.Body != "hello" {
				t.Fatalf("history has %+v, expected message m%d", message, messageCount)
			}
			messageCount--
		}
		cursor = page.Next
	}
	if messageCount != 0 {
		t.Fatalf("history lacks the first %d messages", messageCount)
	}
}

func (b chatBackend) checkEdits(t *testing.T) {
	for _, step := range []struct {
		method, path, body string
		expectedStatus     int
		expectedContent    string
	}{
		{http.MethodPost, "/channels/general/messages", `{"id":"m1","author":"ada"}`, http.StatusConflict, ""},
		{http.MethodPost, "/channels/other/messages", `{"id":"n1","author":"ada","body":"helo"}`, http.StatusOK, ""},
		{http.MethodPut, "/messages/n1", `{"version":1,"body":"hello"}`, http.StatusOK, ""},
		{http.MethodPut, "/messages/n1", `{"version":1,"body":"stale"}`, http.StatusConflict, ""},
		{http.MethodGet, "/channels/other/messages", "", http.StatusOK, `"body":"hello","version":2`},
		{http.MethodGet, "/documents/plan", "", http.StatusNotFound, ""},
		{http.MethodPut, "/documents/plan", `{"version":0,"body":"draft"}`, http.StatusOK, ""},
		{http.MethodPut, "/documents/plan", `{"version":0,"body":"stale"}`, http.StatusConflict, ""},
		{http.MethodPut, "/documents/plan", `{"version":1,"body":"final"}`, http.StatusOK, ""},
		{http.MethodGet, "/documents/plan", "", http.StatusOK, `{"body":"final","version":2}`},
		{http.MethodGet, "/documents/%7Bother%7D", "", http.StatusBadRequest, ""},
	} {
		if content, err := b.call(t.Context(), step.method, step.path, step.body, step.expectedStatus); err != nil || !strings.Contains(content, step.expectedContent) {
			t.Fatalf("%s %s returned %s and error %v, expected %s", step.method, step.path, content, err, step.expectedContent)
		}
	}
}

// The backend that posts loses its own region, which also leads the shard.
func TestChatOnASecuredClusterAcrossAHandoffAndARegionFailure(t *testing.T) {
	t.Parallel()
	certsDirectory, binary := t.TempDir(), filepath.Join(t.TempDir(), "chat")
	if err := certs.Generate(certsDirectory, []string{"127.0.0.1"}, 24*time.Hour); err != nil {
		t.Fatal(err)
	}
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, CertsDirectory: certsDirectory})
	if output, err := exec.Command("go", "build", "-o", binary, "sunkv/examples/chat").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	poster := startChat(t, binary, certsDirectory, orderRegions(cluster, "frankfurt"))
	viewer := startChat(t, binary, certsDirectory, orderRegions(cluster, "tokyo"))
	tailContext, stopTail := context.WithCancel(t.Context())
	defer stopTail()
	var eventCount atomic.Int64
	tailErrors := make(chan error, 1)
	go func() { tailErrors <- poster.countPostEvents(tailContext, &eventCount) }()
	waitForEvents := func(count int64) {
		testwait.Until(t, fmt.Sprint(count, " events arrive"), func() bool { return eventCount.Load() >= count || len(tailErrors) > 0 })
	}
	stopPosts := runInBackground(t, func(ctx context.Context, number int) error {
		_, err := poster.call(ctx, http.MethodPost, "/channels/general/messages", fmt.Sprintf(`{"id":"m%d","author":"ada","body":"hello"}`, number), http.StatusOK)
		return err
	})
	waitForEvents(10)
	adminFlags := []string{"--certs-dir", filepath.Join(certsDirectory, "admin")}
	pinShard(t, cluster, "acme", "tokyo", "frankfurt", adminFlags...)
	pinShard(t, cluster, "acme", "frankfurt", "tokyo", adminFlags...)
	killRegion(t, cluster, "frankfurt")
	waitForEvents(eventCount.Load() + 10)
	messageCount := stopPosts()
	waitForEvents(int64(messageCount))
	stopTail()
	if err := testwait.Receive(t, tailErrors); err != nil {
		t.Fatal(err)
	}
	viewer.checkHistory(t, messageCount)
	viewer.checkEdits(t)
}
