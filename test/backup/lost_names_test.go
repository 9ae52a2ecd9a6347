package backup

import (
	"errors"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

func TestForcedRecoveryReservesNameOfBackup(t *testing.T) { checkRecoveryReservesName(t, "--force") }

func TestUnforcedRecoveryReservesNameOfBackup(t *testing.T) { checkRecoveryReservesName(t) }

// The surviving node knows the destination, but neither the shard nor its record.
func checkRecoveryReservesName(t *testing.T, flags ...string) {
	t.Parallel()
	f, location := startFixture(t, devcluster.Options{}), "file://"+t.TempDir()
	stopNode := func(nodeIndex int, action string) (restart func()) {
		restart, err := f.InjectFault(devcluster.Fault{Action: action, Target: f.Nodes()[nodeIndex].Name})
		f.requireSuccess(err)
		return restart
	}
	runUntilOutput := func(expected string, nodeIndex int, arguments ...string) {
		testwait.Until(t, arguments[0]+" prints "+expected, func() bool {
			output, err := processcluster.RunCommand(t, append(arguments, "--admin", f.Nodes()[nodeIndex].AdminAddress)...)
			return err == nil && strings.Contains(output, expected)
		})
	}
	f.runJob("backup", location)
	restartSurvivor := stopNode(0, "kill")
	runUntilOutput("acme", 1, "shard", "create", "acme")
	runUntilOutput("1 of 1", 1, "backup", location)
	for _, restart := range []func(){stopNode(1, "wipe"), stopNode(2, "wipe"), restartSurvivor} {
		restart()
	}
	runUntilOutput("catalog", 0, append([]string{"catalog", "recover", "--yes"}, flags...)...)
	testwait.Until(t, "a read gets a final reply", func() bool {
		err := f.client.Get(t.Context(), "{acme}key").Err()
		return errors.Is(err, redis.Nil) || err != nil && strings.Contains(err.Error(), "not been restored")
	})
	f.expectReserved("acme")
}
