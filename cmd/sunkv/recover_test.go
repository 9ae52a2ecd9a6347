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
)

func TestRecoverFailsOnlyIfCatalogWaitRemains(t *testing.T) {
	const catalogWait = "node a waits for node b"
	for _, replacedNodes := range [][]string{nil, {"b"}} {
		var isLossAccepted atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var plan adminapi.ClusterPlan
			if request.URL.Path == "/v1/node/accept-loss" {
				isLossAccepted.Store(true)
			} else if !isLossAccepted.Load() {
				plan = adminapi.ClusterPlan{ReplacedNodes: replacedNodes, CatalogWait: catalogWait}
			}
			if err := json.NewEncoder(writer).Encode(plan); err != nil {
				t.Error(err)
			}
		}))
		t.Cleanup(server.Close)
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"recover", "--yes", "--admin", server.Listener.Addr().String()})
		if err := root.Execute(); (err != nil) != (replacedNodes == nil) || err != nil && !strings.Contains(err.Error(), catalogWait) {
			t.Errorf("with the replaced nodes %q, recover returned %v", replacedNodes, err)
		}
	}
}

func TestPlansOfRecoveriesAdviseACheckOfUsers(t *testing.T) {
	plan := adminapi.CatalogPlan{Shards: []adminapi.LostCatalogShard{{Name: "}cluster"}}}
	var catalogText, clusterText strings.Builder
	printCatalogPlan(&catalogText, plan)
	printClusterPlan(&clusterText, adminapi.ClusterPlan{Catalog: plan})
	for _, text := range []string{catalogText.String(), clusterText.String()} {
		if !strings.Contains(text, "check ACL LIST") {
			t.Errorf("the plan is %q, expected the advice to check ACL LIST", text)
		}
	}
}
