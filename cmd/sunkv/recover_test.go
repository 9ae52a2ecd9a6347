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

func TestRecoverNamesShardThatALaterAuditFinds(t *testing.T) {
	pending, final := adminapi.ClusterPlan{IsAuditPending: true}, adminapi.ClusterPlan{ShardNames: []string{"acme", "electing"}, MissingNames: []string{"acme"}}
	for name, plans := range map[string][]adminapi.ClusterPlan{
		"after a recovery": {{ReplacedNodes: []string{"b"}}, pending, final},
		"empty first plan": {pending, {ShardNames: final.MissingNames, MissingNames: final.MissingNames}},
	} {
		var planCount atomic.Int32
		mux := http.NewServeMux()
		mux.HandleFunc("/v1/node/accept-loss", func(http.ResponseWriter, *http.Request) {})
		mux.HandleFunc("/v1/shard/recover-if-lost", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusConflict) })
		mux.HandleFunc("/v1/recovery", func(writer http.ResponseWriter, _ *http.Request) {
			if err := json.NewEncoder(writer).Encode(plans[min(int(planCount.Add(1)), len(plans))-1]); err != nil {
				t.Error(err)
			}
		})
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		var output strings.Builder
		root := newRootCommand()
		root.SetOut(&output)
		root.SetErr(io.Discard)
		root.SetArgs([]string{"recover", "--yes", "--admin", server.Listener.Addr().String()})
		if err := root.Execute(); err == nil || !strings.Contains(output.String(), `Not recovered "acme"`) || strings.Contains(output.String(), "electing") {
			t.Errorf("%s: recover returned %v with the output %q, expected an error for only acme", name, err, output.String())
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
