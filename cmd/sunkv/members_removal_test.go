package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/topology"
)

func TestNodeRemoveFailsUnlessItsTargetDrains(t *testing.T) {
	for _, test := range []struct {
		processName   string
		laterID       topology.NodeID
		laterHealth   string
		expectedError string
	}{
		{"a", 2, "suspect", "is an active member again"},
		{"a", 1, "live", "is an active member again"},
		{"a", 1, "lost", "failed before its replicas had moved"},
		{"b", 1, "draining", "used by the process named b"},
	} {
		var isRequested, hasReported atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			node := adminapi.NodeStatus{Node: topology.Node{ID: 1, Name: "a"}, Health: "live", Report: &adminapi.NodeReport{Stats: adminapi.Stats{Node: test.processName}}}
			var status adminapi.Status
			switch {
			case request.Method == http.MethodPost:
				isRequested.Store(true)
			case !isRequested.Load():
				status.Nodes = append(status.Nodes, node)
			case !hasReported.Swap(true):
				node.ID, node.Health = test.laterID, test.laterHealth
				status.Nodes = append(status.Nodes, node)
			}
			if err := json.NewEncoder(writer).Encode(status); err != nil {
				t.Error(err)
			}
		}))
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"node", "remove", "a", "--admin", server.Listener.Addr().String()})
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%+v: error = %v", test, err)
		}
		server.Close()
	}
}
