package backupjob

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
	"sunkv/internal/control/operation"
)

// maxCandidateCount bounds the unconfirmed backups that a refusal names.
const maxCandidateCount = 5

// selectBackup returns the backup that request names, or else the newest one. It never returns an earlier one instead of an
// incomplete or unconfirmed one, because the original cluster writes unconfirmed backups too after a power loss.
func selectBackup(ctx context.Context, repository *backuprepository.Repository, request *adminapi.BackupRequest) (*backuprepository.Summary, error) {
	if request.BackupID != "" {
		return repository.ReadSummary(ctx, request.BackupID)
	}
	ids, err := repository.ListIDs(ctx)
	if len(ids) == 0 {
		return nil, cmp.Or(err, newInvalidError("the destination has no backup"))
	}
	summary, err := repository.ReadSummary(ctx, ids[0])
	switch {
	case err != nil:
	case summary.IsUnconfirmed && request.Kind != adminapi.BackupJobCheck:
		err = operation.NewError(operation.ErrConflict, "the newest backup, %s, is unconfirmed, so it may be from a clone of the cluster or lack data after a loss: "+
			"choose with --backup. %s", ids[0], describeCandidates(ListBackups(ctx, request.Destination)))
	case !backuprepository.AreComplete(summary.Partitions):
		err = operation.NewError(operation.ErrConflict, "the newest backup, %s, lacks shards: choose it or another from sunkv backup list with --backup", ids[0])
	}
	return summary, err
}

// describeCandidates names the complete ones of backups, which are sorted newest first, up to the first that is confirmed.
func describeCandidates(backups []adminapi.ListedBackup, err error) string {
	if err != nil {
		return fmt.Sprintf("The listing of the candidates has failed: %v", err)
	}
	var unconfirmedIDs []string
	confirmedID := "none"
	for _, backup := range slices.DeleteFunc(backups, func(backup adminapi.ListedBackup) bool { return !backup.IsComplete }) {
		if !backup.IsUnconfirmed {
			confirmedID = backup.ID
			break
		}
		unconfirmedIDs = append(unconfirmedIDs, backup.ID)
	}
	if omittedCount := len(unconfirmedIDs) - maxCandidateCount; omittedCount > 0 {
		unconfirmedIDs = append(unconfirmedIDs[:maxCandidateCount], fmt.Sprintf("and %d more in sunkv backup list", omittedCount))
	}
	return fmt.Sprintf("The newest complete and confirmed backup: %s. Later complete but unconfirmed ones: %s", confirmedID, cmp.Or(strings.Join(unconfirmedIDs, ", "), "none"))
}
