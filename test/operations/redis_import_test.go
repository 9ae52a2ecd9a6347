package operations

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/valkeytest"
	"sunkv/internal/tools/devcluster"
)

func TestImportFromValkeyIntoSecuredCluster(t *testing.T) {
	t.Parallel()
	source := valkeytest.StartServer(t)
	options := devcluster.Options{CertsDirectory: t.TempDir(), Regions: processcluster.ThreeRegions}
	homes := map[string]string{"listed": options.Regions[1], "other": options.Regions[2]}
	homesPath := filepath.Join(t.TempDir(), "homes.csv")
	generateErr := certs.Generate(options.CertsDirectory, nil, time.Hour)
	caller, err := certs.LoadClient(filepath.Join(options.CertsDirectory, certs.ClientDirectory))
	if err := errors.Join(generateErr, err, os.WriteFile(homesPath, []byte("shard,home_region\nlisted,"+homes["listed"]+"\n"), 0o600),
		source.Eval(t.Context(), "for index = 1, 30000 do redis.call('rpush', '{listed}list', index) end return 0", nil).Err(),
		source.Set(t.Context(), "{other}key", "value", time.Hour).Err(),
		source.Do(t.Context(), "acl", "setuser", "reader", "on", ">source-secret", "%R~*", "+@read", "+@connection", "+@transaction", "+info").Err(),
	); err != nil {
		t.Fatal(err)
	}
	f := &securedFixture{startFixture(t, options), options, caller}
	buildArguments := func(password string, flags ...string) []string {
		return append([]string{
			"import", "redis://reader:" + password + "@" + source.Options().Addr, "--homes", homesPath, "--checkpoint", homesPath + ".checkpoint",
			f.formatRoleFlag(certs.AdminDirectory), "--client-certs-dir", filepath.Join(options.CertsDirectory, certs.ClientDirectory),
		}, flags...)
	}
	f.expectFailure("WRONGPASS", buildArguments("wrong")...)
	f.expectFailure(`--home: unknown region "moon"`, buildArguments("source-secret", "--home", "moon")...)
	f.expectFailure(`unknown region "moon"`, "shard", "create", "other", "--home", "moon", f.formatRoleFlag(certs.AdminDirectory))
	f.expectOutput("Can import 2 keys", buildArguments("source-secret", "--check")...)
	f.expectOutput("Imported 2 keys", buildArguments("source-secret", "--home", homes["other"])...)
	for name, expected := range homes {
		var shard adminapi.Shard
		f.decodeOutput(&shard, "shard", "show", name, f.formatRoleFlag(certs.AdminDirectory))
		if shard.HomeRegion != expected {
			t.Errorf("shard %q has the home region %q, expected %q", name, shard.HomeRegion, expected)
		}
	}
	client := f.dialUser(f.Nodes()[1], "default", caller.Password)
	f.waitForReply(client, `["29999" "30000"]`, "LRANGE", "{listed}list", "29998", "-1")
	f.waitForReply(client, `"value"`, "GET", "{other}key")
	f.expectFailure(`shard "other" already has keys`, buildArguments("source-secret")...)
}
