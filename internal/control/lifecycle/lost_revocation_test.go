package lifecycle_test

import (
	"fmt"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/testing/knownbug"
	"sunkv/internal/testing/virtualcluster"
	"sunkv/internal/topology"
)

func TestKnownBugRecoveryRevivesDeletedUser(t *testing.T) {
	f := newFixture(t, virtualcluster.Options{Regions: []string{"tokyo", "singapore", "mumbai"}})
	editUsers := func(edit topology.UserEdit) {
		isComplete := false
		f.Node("singapore").Membership.UpdateUsers(edit, func(err error) { f.requireSuccess(err); isComplete = true })
		f.WaitUntil("the users have changed", waitTimeout, func() bool { return isComplete })
	}
	editUsers(func(rulesByName map[string]string) error { rulesByName["contractor"] = "on"; return nil })
	survivor := f.Node("tokyo")
	f.RunFor(3 * time.Second)
	f.Kill(survivor)
	f.RunFor(5 * time.Second)
	editUsers(func(rulesByName map[string]string) error { delete(rulesByName, "contractor"); return nil })
	f.crashRegions("singapore", "mumbai")
	f.Boot(survivor)
	f.replaceDisks("singapore", "mumbai")
	_, err := confirmRecovery(f.newOperator("tokyo"), adminapi.RecoverCatalog{})
	f.requireSuccess(err)
	knownbug.ExpectFailure(t, "journal/bugs/recovery/recovery_revives_deleted_user.md", `^the users are .*contractor`, func() error {
		if users := survivor.Membership.ListUsers(); len(users) > 0 {
			return fmt.Errorf("the users are %v after the deletion, expected none", users)
		}
		return nil
	})
}
