package clients_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestNoRequestFailsDuringAPasswordRotation(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCerts := func(arguments ...string) *certs.Caller {
		_, runErr := processcluster.RunCommand(t, slices.Concat([]string{"certs"}, arguments, []string{directory})...)
		caller, loadErr := certs.LoadClient(filepath.Join(directory, certs.ClientDirectory))
		if err := errors.Join(runErr, loadErr); err != nil {
			t.Fatal(err)
		}
		return caller
	}
	oldCaller := runCerts()
	cluster := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions, CertsDirectory: directory})
	// pingNodes uses new connections, because a connection authenticates once.
	pingNodes := func(caller *certs.Caller) (failures []error) {
		for _, node := range cluster.Nodes() {
			connection := redis.NewClient(&redis.Options{Addr: node.ClientAddress, TLSConfig: caller.TLS, Password: caller.Password, MaxRetries: -1})
			if err := errors.Join(connection.Ping(t.Context()).Err(), connection.Close()); err != nil {
				failures = append(failures, err)
			}
		}
		return failures
	}
	startPings := func(caller *certs.Caller) (stop func() int) {
		return runInBackground(t, func(context.Context, int) error { return errors.Join(pingNodes(caller)...) })
	}
	stopOld := startPings(oldCaller)
	newCaller := runCerts("add-client-password")
	if _, err := processcluster.RunCommand(t, "certs", "add-client-password", directory); err == nil {
		t.Error("a second rotation started during the first")
	}
	testwait.Until(t, "all nodes accept the new password", func() bool { return len(pingNodes(newCaller)) == 0 })
	stopNew := startPings(newCaller)
	stopOld()
	if failures := pingNodes(oldCaller); len(failures) > 0 {
		t.Errorf("the old password failed before its retirement: %v", failures)
	}
	runCerts("retire-client-password")
	testwait.Until(t, "all nodes refuse the old password", func() bool { return len(pingNodes(oldCaller)) == len(cluster.Nodes()) })
	stopNew()
}
