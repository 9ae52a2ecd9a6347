package main

import (
	"bufio"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
)

// startChat returns the URL of a workspace whose events 1-0 and 2-0 were trimmed, and whose last event is 3-0.
func startChat(t *testing.T) (workspaceURL string, httpClient *http.Client) {
	node := servertest.StartServer(t, server.Config{Deadline: time.Minute})
	store, err := client.New(client.Options{Regions: [][]string{{node.Address}}, AttemptTimeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { store.Close() })
	for _, id := range []string{"1-0", "2-0", "3-0"} {
		if err := store.XAdd(t.Context(), &redis.XAddArgs{Stream: "{acme}events", ID: id, MaxLen: 1, Values: []any{"type", "posted"}}).Err(); err != nil {
			t.Fatal(err)
		}
	}
	chat := httptest.NewServer(newHandler(store))
	t.Cleanup(chat.Close)
	return chat.URL + "/workspaces/acme", &http.Client{Timeout: time.Minute}
}

func TestEventStreamNamesTheIDToResumeFrom(t *testing.T) {
	workspaceURL, httpClient := startChat(t)
	for query, expected := range map[string]string{"": "id: 3-0@0\n\n", "?after=1-0": "id: 3-0@0\nevent: reset\n", "?after=3-0@a1": "id: 3-0@0\nevent: reset\n"} {
		response, err := httpClient.Get(workspaceURL + "/events" + query)
		if err != nil {
			t.Fatal(err)
		}
		if start, err := bufio.NewReader(response.Body).Peek(len(expected)); string(start) != expected {
			t.Errorf("the stream for %q starts with %q, %v, expected %q", query, start, err, expected)
		}
		response.Body.Close()
	}
}

func TestInvalidUTF8IsRefused(t *testing.T) {
	workspaceURL, httpClient := startChat(t)
	response, err := httpClient.Post(workspaceURL+"/channels/general/messages", "application/json", strings.NewReader("{\"id\": \"m\", \"author\": \"a\", \"body\": \"\xff\"}"))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if response.StatusCode != http.StatusBadRequest {
		t.Errorf("the status is %d, expected 400", response.StatusCode)
	}
}

func TestReaderOfAnEmptyWorkspaceLearnsOfLaterTrimming(t *testing.T) {
	workspaceURL, httpClient := startChat(t)
	readFirstEvent := func(url string) (event string) {
		response, err := httpClient.Get(url)
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		for lines := bufio.NewScanner(response.Body); lines.Scan() && lines.Text() != ""; {
			event += lines.Text()
		}
		return event
	}
	startID := strings.TrimPrefix(readFirstEvent(workspaceURL+"empty/events"), "id: ")
	if event := readFirstEvent(workspaceURL + "/events?after=" + startID); !strings.Contains(event, "event: reset") {
		t.Errorf("the first event after %q is %q, expected a reset", startID, event)
	}
}
