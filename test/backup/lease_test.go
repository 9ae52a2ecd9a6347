package backup

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/s3server"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func formatLocation(endpoint *url.URL) string {
	return "s3://backups/chat?endpoint=" + endpoint.String()
}

// startHeldRestore starts a restore in a new cluster, which reads no layer until finish is called. That returns the ended job.
func startHeldRestore(t *testing.T, store *url.URL, isReadOnly bool, backupID string) (target *fixture, finish func() adminapi.BackupJob) {
	resumption := make(chan struct{})
	endpoint := startProxy(t, store, func(writer http.ResponseWriter, request *http.Request) bool {
		if isReadOnly && request.Method != http.MethodGet && request.Method != http.MethodHead {
			writer.WriteHeader(http.StatusForbidden)
			return true
		}
		if strings.HasSuffix(request.URL.Path, ".layer") {
			select {
			case <-resumption:
			case <-t.Context().Done():
			}
		}
		return false
	})
	target = startFixture(t, devcluster.Options{})
	job := target.runJob("restore", formatLocation(endpoint), "--backup", backupID, "--no-wait")
	return target, func() adminapi.BackupJob {
		close(resumption)
		return target.waitForEnd(job.ID)
	}
}

func TestRestoreSurvivesTheFailureOfACoordinatorThatDeletesItsSummary(t *testing.T) {
	t.Parallel()
	store, deletions, data := s3server.Start(t), make(chan *http.Request, 1), dataset{}
	var hasDeletion atomic.Bool
	location := formatLocation(startProxy(t, store, func(_ http.ResponseWriter, request *http.Request) bool {
		if request.Method != http.MethodDelete || path.Dir(request.URL.Path) != "/backups/chat/backups" || hasDeletion.Swap(true) {
			return false
		}
		deletions <- request.Clone(t.Context())
		<-request.Context().Done()
		return true
	}))
	source := startFixture(t, devcluster.Options{})
	source.writeKeys(data, "acme", 10, 1, 10)
	first := source.runJob("backup", location)
	second := source.runJob("backup", location, "--full", "--keep", "1", "--no-wait")
	testwait.Until(t, "retention deletes a summary", func() bool { return len(deletions) > 0 })
	target, finishRestore := startHeldRestore(t, store, false, first.ID)
	// The store applies the deletion, and the coordinator stops before the reply.
	source.KillAll()
	httputil.NewSingleHostReverseProxy(store).ServeHTTP(httptest.NewRecorder(), <-deletions)
	source.requireSuccess(source.RestartAll(t.Context()))
	source.waitForCompletion(second.ID)
	if job := finishRestore(); job.State != adminapi.BackupJobComplete {
		t.Fatalf("the restore is %+v, expected it to be complete", job)
	}
	target.expectData(data)
	if job := source.runJob("backup", location, "--keep", "1"); len(job.Warnings) > 0 {
		t.Errorf("the backup after the restore has the warnings %q, expected none", job.Warnings)
	}
}

func TestRetentionKeepsABackupThatAReadOnlyClusterRestores(t *testing.T) {
	t.Parallel()
	store, source := s3server.Start(t), startFixture(t, devcluster.Options{})
	source.writeKeys(dataset{}, "acme", 10, 1, 10)
	_, finishRestore := startHeldRestore(t, store, true, source.runJob("backup", formatLocation(store)).ID)
	source.runJob("backup", formatLocation(store), "--full", "--keep", "1")
	knownbug.ExpectFailure(t, "journal/bugs/backup/r42_retention_deletes_backup_of_other_restore.md", "the object does not exist", func() error {
		if job := finishRestore(); job.State != adminapi.BackupJobComplete {
			return fmt.Errorf("the restore has failed with %q", slices.Concat(job.Failures, []string{job.Error}))
		}
		return nil
	})
}
