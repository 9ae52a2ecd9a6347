package operations

import (
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sunkv/internal/platform/certs"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

// securedFixture is a fixture with TLS and passwords.
type securedFixture struct {
	*fixture
	options devcluster.Options
	caller  *certs.Caller
}

func (f *securedFixture) dialTLS(address string) *tls.Conn {
	connection, err := tls.Dial("tcp", address, f.caller.TLS)
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

func (f *securedFixture) waitForReply(client *resptest.Client, expected string, words ...string) {
	f.t.Helper()
	var reply string
	defer func() {
		if f.t.Failed() {
			f.t.Logf("the last reply was %s", reply)
		}
	}()
	testwait.Until(f.t, words[0]+" returns "+expected, func() bool {
		reply = client.Call(words...).String()
		return strings.Contains(reply, expected)
	})
}

func (f *securedFixture) dialUser(node devcluster.Node, name, password string) *resptest.Client {
	client := resptest.NewClient(f.t, f.dialTLS(node.ClientAddress))
	f.waitForReply(client, "+OK", "AUTH", name, password)
	return client
}

func (f *securedFixture) formatRoleFlag(role string) string {
	return "--certs-dir=" + filepath.Join(f.options.CertsDirectory, role)
}

func TestAccessControlOnSecuredCluster(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{CertsDirectory: t.TempDir(), Directory: t.TempDir()}
	generateErr := certs.Generate(options.CertsDirectory, nil, time.Hour)
	caller, err := certs.LoadClient(filepath.Join(options.CertsDirectory, certs.ClientDirectory))
	if err := errors.Join(generateErr, err); err != nil {
		t.Fatal(err)
	}
	f := &securedFixture{startFixture(t, options), options, caller}
	f.checkCertificateRenewal()
	f.checkMonitorPassword()
	f.checkUserReplication()
	f.checkSizeLimit()
	f.checkWatchOfReadOnlyUser()
	f.checkCrossOriginRequest()

	log, err := os.ReadFile(filepath.Join(options.Directory, f.Nodes()[0].Name+".log"))
	for _, expected := range []string{"credentials_reloaded", "admin_denied", "admin_ended", "max_shard_mib", "login_failed", "acl_setuser", "command_denied", "acl_deluser"} {
		if !strings.Contains(string(log), expected) {
			t.Errorf("the log lacks %q (error %v)", expected, err)
		}
	}
	if strings.Contains(string(log), "app-secret") {
		t.Error("the log contains a password")
	}
}

func (f *securedFixture) checkCertificateRenewal() {
	if err := certs.Generate(f.options.CertsDirectory, []string{"renewed.example.com"}, time.Hour); err != nil {
		f.t.Fatal(err)
	}
	for _, address := range []string{f.Nodes()[0].ClientAddress, f.Nodes()[1].AdminAddress} {
		testwait.Until(f.t, address+" has the new certificate", func() bool {
			connection := f.dialTLS(address)
			defer connection.Close()
			return connection.VerifyHostname("renewed.example.com") == nil
		})
	}
}

func (f *securedFixture) checkMonitorPassword() {
	flag := f.formatRoleFlag(certs.MonitorDirectory)
	f.expectOutput("policy", "settings", flag)
	f.expectFailure("read-only", "settings", "--max-shard-mib=5", flag)
	monitor, err := certs.LoadAdmin(filepath.Join(f.options.CertsDirectory, certs.MonitorDirectory))
	if err != nil {
		f.t.Fatal(err)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: monitor.TLS, DisableKeepAlives: true}}
	for path, expected := range map[string]int{"/": 200, "/metrics": 200, "/v1/overview": 200, "/v1/shards": 200, "/v1/backup": 403, "/debug/pprof/heap": 403} {
		response, err := client.Get("https://any:" + monitor.Password + "@" + f.Nodes()[0].AdminAddress + path)
		if err != nil {
			f.t.Fatal(err)
		}
		response.Body.Close()
		if response.StatusCode != expected {
			f.t.Errorf("GET %s returned %d, expected %d", path, response.StatusCode, expected)
		}
	}
}

func (f *securedFixture) checkSizeLimit() {
	flag, value := f.formatRoleFlag(certs.AdminDirectory), strings.Repeat("x", 300<<10)
	f.expectOutput("max-shard-mib", "settings", "--max-shard-mib=1", flag)
	client := f.dialUser(f.Nodes()[1], "default", f.caller.Password)
	f.waitForReply(client, `shard "full" has`, "RPUSH", "{full}list", value)
	f.waitForReply(f.dialUser(f.Nodes()[2], "default", f.caller.Password), "size limit of 1048576", "SET", "{full}k", "v")
	f.waitForReply(client, ":0", "EXISTS", "{full}k")
	f.waitForReply(client, "+OK", "SET", "{small}k", "v")
	f.expectOutput(`"full"=100`, "settings", "--shard-limit-mib=full=100", flag)
	f.waitForReply(client, "+OK", "SET", "{full}k", "v")
	f.expectOutput("max-shard-mib", "settings", "--shard-limit-mib=full=0", flag)
	f.waitForReply(client, "size limit", "SET", "{full}k", "v")
	f.waitForReply(client, ":1", "DEL", "{full}list")
	f.waitForReply(client, "+OK", "SET", "{full}k", "v")
}

func (f *securedFixture) checkUserReplication() {
	admin, stopped := f.dialUser(f.Nodes()[0], "default", f.caller.Password), f.Nodes()[len(f.Nodes())-1]
	admin.Expect("AUTH app app-secret", "-WRONGPASS...")
	restart := f.killRegion(stopped.Region)
	f.waitForReply(admin, "+OK", "ACL", "SETUSER", "app", "on", ">app-secret", "~{small}k*", "+@all")
	f.expectOutput("max-shard-mib", "settings", "--max-shard-mib=0", f.formatRoleFlag(certs.AdminDirectory)) // This version omits the users.
	restart()
	if err := f.WaitUntilReady(f.t.Context()); err != nil {
		f.t.Fatal(err)
	}
	var clients []*resptest.Client
	for _, node := range f.Nodes() {
		client := f.dialUser(node, "app", "app-secret")
		f.waitForReply(client, "ACL failure in script", "EVAL", "redis.call('set',KEYS[1],1) redis.call('set','{small}denied',1)", "1", "{small}k")
		f.waitForReply(f.dialUser(node, "default", f.caller.Password), `["1" $nil]`, "MGET", "{small}k", "{small}denied")
		clients = append(clients, client)
	}
	f.waitForReply(admin, ":1", "ACL", "DELUSER", "app")
	start := time.Now()
	for _, client := range clients {
		if reply, err := client.TryReceive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			f.t.Errorf("a deleted user received %v, %v, expected a closed connection", reply, err)
		}
	}
	f.t.Logf("%d nodes closed the user's connections within %v", len(clients), time.Since(start))
}

func (f *securedFixture) checkWatchOfReadOnlyUser() {
	admin := f.dialUser(f.Nodes()[0], "default", f.caller.Password)
	f.waitForReply(admin, "+OK", "ACL", "SETUSER", "reader", "on", ">secret", "%R~*", "+@all")
	f.waitForReply(admin, "+OK", "ACL", "SETUSER", "viewer", "on", ">secret", "~*", "+@read", "+watch")
	f.waitForReply(admin, "+OK", "ACL", "SETUSER", "writer", "on", ">secret", "~*", "+set", "+watch")
	for _, name := range []string{"reader", "viewer"} {
		client := f.dialUser(f.Nodes()[0], name, "secret")
		f.waitForReply(client, "NOPERM WATCH would create", "WATCH", "{watched}key")
		f.waitForReply(client, "+OK", "WATCH", "{small}missing")
	}
	f.waitForReply(f.dialUser(f.Nodes()[0], "writer", "secret"), "+OK", "WATCH", "{watched}key")
}

func (f *securedFixture) checkCrossOriginRequest() {
	admin, err := certs.LoadAdmin(filepath.Join(f.options.CertsDirectory, certs.AdminDirectory))
	if err != nil {
		f.t.Fatal(err)
	}
	request, _ := http.NewRequest(http.MethodPost, "https://any:"+admin.Password+"@"+f.Nodes()[0].AdminAddress+"/v1/cross-origin", nil) // The URL is valid.
	request.Header.Set("Sec-Fetch-Site", "cross-site")
	response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: admin.TLS, DisableKeepAlives: true}}).Do(request)
	if err != nil {
		f.t.Fatal(err)
	}
	if response.Body.Close(); response.StatusCode != http.StatusForbidden {
		f.t.Errorf("the cross-origin request returned %d, expected 403", response.StatusCode)
	}
	testwait.Until(f.t, "the log has the request", func() bool {
		log, _ := os.ReadFile(filepath.Join(f.options.Directory, f.Nodes()[0].Name+".log"))
		return strings.Contains(string(log), "/v1/cross-origin")
	})
}
