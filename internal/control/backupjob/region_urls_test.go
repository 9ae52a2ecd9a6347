package backupjob

import (
	"fmt"
	"strings"
	"testing"

	"sunkv/internal/adminapi"
	"sunkv/internal/control/backuprepository"
)

func TestChangeOfARegionURLIsFoundInTheLedgerAndInTheBase(t *testing.T) {
	const mainURL, currentURL, formerURL = "s3://main/a", "s3://current/a", "s3://former/a"
	newJob := func(id, destination, location string, phase Job_Phase, unavailableRegions ...string) *Job {
		request := fmt.Appendf(nil, `{"kind": "backup", "destination": %q, "region_destinations": {"a": %q}}`, destination, location)
		return &Job{Id: id, Request: request, Phase: phase, MarkerKey: "marker", UnavailableRegions: unavailableRegions}
	}
	for name, test := range map[string]struct {
		ledger                  *Ledger
		savedURL                string
		isSchedule, isConfirmed bool
		expected                string
	}{
		"base":                    {ledger: &Ledger{}, savedURL: formerURL, expected: "from the one of the backup 2"},
		"confirmed":               {ledger: &Ledger{}, savedURL: formerURL, isConfirmed: true},
		"other spelling":          {ledger: &Ledger{}, savedURL: currentURL + "/?region=eu"},
		"base of version 6":       {ledger: &Ledger{Jobs: []*Job{newJob("2", mainURL+"/", formerURL, Job_PHASE_ENDED)}}, expected: "from " + formerURL},
		"canceled backup":         {ledger: &Ledger{Jobs: []*Job{newJob("3", mainURL, formerURL, Job_PHASE_ENDED)}}, savedURL: currentURL, expected: "from " + formerURL},
		"earlier change":          {ledger: &Ledger{Jobs: []*Job{newJob("1", mainURL, formerURL, Job_PHASE_ENDED)}}, savedURL: currentURL},
		"unavailable destination": {ledger: &Ledger{Jobs: []*Job{newJob("2", mainURL, formerURL, Job_PHASE_ENDED, "a")}}},
		"other main destination":  {ledger: &Ledger{Jobs: []*Job{newJob("3", "s3://other/a", formerURL, Job_PHASE_ENDED)}}},
		"running backup":          {ledger: &Ledger{Jobs: []*Job{newJob("3", mainURL, formerURL, Job_PHASE_TRANSFER)}}, isConfirmed: true, expected: "is running"},
		"schedule":                {ledger: &Ledger{Schedule: newJob("", mainURL, formerURL, Job_PHASE_PREPARE)}, isConfirmed: true, expected: "the schedule has"},
		"replaced schedule":       {ledger: &Ledger{Schedule: newJob("", mainURL, formerURL, Job_PHASE_PREPARE)}, isSchedule: true},
	} {
		request, base := &adminapi.BackupRequest{Destination: mainURL, RegionDestinations: map[string]string{"a": currentURL}}, &backuprepository.Summary{Id: "2"}
		if test.savedURL != "" {
			base.RegionUrls = []*backuprepository.RegionURL{{Region: "a", Hash: backuprepository.HashLocation(test.savedURL)}}
		}
		if test.isConfirmed {
			request.ConfirmedURLRegions = []string{"a"}
		}
		if err := test.ledger.requireSameRegionURLs(request, base, test.isSchedule); (err != nil) != (test.expected != "") || !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%s: the error is %v, expected %q", name, err, test.expected)
		}
	}
}
