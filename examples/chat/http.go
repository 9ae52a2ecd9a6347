package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"unicode/utf8"

	"sunkv/client"
)

const (
	maxRequestBytes  = 64 << 10
	defaultPageCount = 50
	maxPageCount     = 100
)

var (
	errBadRequest = errors.New("bad request")
	// namePattern excludes braces, so that a name cannot select another workspace's shard.
	namePattern        = regexp.MustCompile(`^[\w.-]{1,64}$`)
	streamIDPattern    = regexp.MustCompile(`^\d{1,19}(-\d{1,19})?$`)
	eventCursorPattern = regexp.MustCompile(`^\d{1,19}(-\d{1,19})?(@[0-9a-f]{1,16})?$`)
)

// endpoint returns the JSON body of its response, or nil if it has written the response.
type endpoint func(w workspace, response http.ResponseWriter, request *http.Request) (any, error)

func newHandler(store *client.Client) http.Handler {
	mux := http.NewServeMux()
	for pattern, handle := range map[string]endpoint{
		"POST /workspaces/{workspace}/channels/{name}/messages": handlePost,
		"GET /workspaces/{workspace}/channels/{name}/messages":  handleHistory,
		"PUT /workspaces/{workspace}/messages/{name}":           handleEdit,
		"GET /workspaces/{workspace}/documents/{name}":          handleLoad,
		"PUT /workspaces/{workspace}/documents/{name}":          handleSave,
		"GET /workspaces/{workspace}/events":                    handleEvents,
	} {
		mux.HandleFunc(pattern, func(response http.ResponseWriter, request *http.Request) {
			request.Body = http.MaxBytesReader(response, request.Body, maxRequestBytes)
			var body any
			err := errors.Join(checkName(request.PathValue("workspace")), checkName(cmp.Or(request.PathValue("name"), "events")))
			if err == nil {
				body, err = handle(workspace{client: store, name: request.PathValue("workspace")}, response, request)
			}
			writeResponse(response, body, err)
		})
	}
	return http.NewCrossOriginProtection().Handler(mux)
}

func writeResponse(response http.ResponseWriter, body any, err error) {
	switch {
	case errors.Is(err, errBadRequest):
		http.Error(response, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errNotFound):
		http.Error(response, err.Error(), http.StatusNotFound)
	case errors.Is(err, errConflict):
		http.Error(response, err.Error(), http.StatusConflict)
	case err != nil:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	case body != nil:
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(body)
	}
}

func checkName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%w: name %.80q does not match %s", errBadRequest, name, namePattern)
	}
	return nil
}

func checkCursor(cursor string, pattern *regexp.Regexp) error {
	if cursor != "" && !pattern.MatchString(cursor) {
		return fmt.Errorf("%w: %.80q is not a stream id", errBadRequest, cursor)
	}
	return nil
}

func decodeBody[Body any](request *http.Request) (body Body, err error) {
	content, err := io.ReadAll(request.Body)
	if err == nil && !utf8.Valid(content) {
		// Decoding would triple each invalid byte, and a page of such messages would exceed the limit of a reply.
		err = errors.New("the body is not valid UTF-8")
	}
	if err := cmp.Or(err, json.Unmarshal(content, &body)); err != nil {
		return body, fmt.Errorf("%w: %w", errBadRequest, err)
	}
	return body, nil
}

func handlePost(w workspace, _ http.ResponseWriter, request *http.Request) (any, error) {
	message, err := decodeBody[Message](request)
	if err = cmp.Or(err, checkName(message.ID), checkName(message.Author)); err != nil {
		return nil, err
	}
	message.Version = 1
	return message, w.postMessage(request.Context(), request.PathValue("name"), message)
}

func handleHistory(w workspace, _ http.ResponseWriter, request *http.Request) (any, error) {
	countText, cursor := cmp.Or(request.FormValue("count"), strconv.Itoa(defaultPageCount)), request.FormValue("cursor")
	count, err := strconv.Atoi(countText)
	if err != nil || count < 1 || count > maxPageCount {
		return nil, fmt.Errorf("%w: count %.20q is not from 1 to %d", errBadRequest, countText, maxPageCount)
	}
	if err := checkCursor(cursor, streamIDPattern); err != nil {
		return nil, err
	}
	return w.listMessages(request.Context(), request.PathValue("name"), cursor, count)
}

func handleEdit(w workspace, _ http.ResponseWriter, request *http.Request) (any, error) {
	edit, err := decodeBody[Document](request)
	if err != nil {
		return nil, err
	}
	return Document{Body: edit.Body, Version: edit.Version + 1}, w.editMessage(request.Context(), request.PathValue("name"), edit.Version, edit.Body)
}

func handleLoad(w workspace, _ http.ResponseWriter, request *http.Request) (any, error) {
	return w.loadDocument(request.Context(), request.PathValue("name"))
}

func handleSave(w workspace, _ http.ResponseWriter, request *http.Request) (any, error) {
	edit, err := decodeBody[Document](request)
	if err != nil {
		return nil, err
	}
	return Document{Body: edit.Body, Version: edit.Version + 1}, w.saveDocument(request.Context(), request.PathValue("name"), edit.Version, edit.Body)
}

// handleEvents streams server-sent events. After an error the client reconnects with the id of its last event.
// If later events were trimmed or the workspace was restored, a reset event moves that id to the end, and the client must reload its state.
func handleEvents(w workspace, response http.ResponseWriter, request *http.Request) (any, error) {
	cursor := cmp.Or(request.Header.Get("Last-Event-ID"), request.FormValue("after"))
	if err := checkCursor(cursor, eventCursorPattern); err != nil {
		return nil, err
	}
	response.Header().Set("Content-Type", "text/event-stream")
	if cursor == "" {
		// The start is fixed before the status is sent, so the stream has every event that follows the status.
		var err error
		if cursor, err = w.findEventsEnd(request.Context()); err != nil {
			return nil, err
		}
		fmt.Fprintf(response, "id: %s\n\n", cursor)
	}
	controller := http.NewResponseController(response)
	_ = controller.Flush()
	for event, err := range w.tailEvents(request.Context(), cursor) {
		if errors.Is(err, client.ErrTrimmed) || errors.Is(err, client.ErrHistoryChanged) {
			if endCursor, err := w.findEventsEnd(request.Context()); err == nil {
				fmt.Fprintf(response, "id: %s\nevent: reset\ndata: {}\n\n", endCursor)
			}
		}
		if err != nil {
			break
		}
		data, _ := json.Marshal(event.Values)
		fmt.Fprintf(response, "id: %s\ndata: %s\n\n", event.Cursor, data)
		_ = controller.Flush()
	}
	return nil, nil //nolint:nilerr // The response has begun, so it cannot carry the error.
}
