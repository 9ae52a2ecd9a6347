package server_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/topology"
)

func TestLoginIsRetryableUntilTheNodeKnowsTheUsers(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Users: &servertest.UserStore{IsUnknown: true}}).Address)
	client.Expect("AUTH app secret", "-TRYAGAIN this node does not know the users yet...")
	client.Expect("HELLO 2 AUTH app secret", "-TRYAGAIN...")
	client.Expect("AUTH default secret", "+OK")
}

func TestNodeWithOutdatedUsersServesOnlyTheDefaultUser(t *testing.T) {
	store := new(servertest.UserStore)
	address := servertest.StartServer(t, server.Config{Users: store}).Address
	admin, client, subscriber := resptest.Dial(t, address), resptest.Dial(t, address), resptest.Dial(t, address)
	admin.Expect("ACL SETUSER app on >secret ~* &* +@all", "+OK")
	client.Expect("AUTH app secret", "+OK")
	subscriber.Expect("AUTH app secret", "+OK")
	subscriber.Expect("SUBSCRIBE {a}channel", "[...")

	store.IsOutdated.Store(true)
	expectDisconnection(t, subscriber)
	client.Expect("GET {a}key", "-UNAVAILABLE request was not applied: this node is cut off...")
	client.Send("MULTI", "SET {a}key value", "EXEC")
	client.ExpectReplies("+OK", "-UNAVAILABLE...", "-EXECABORT...")
	resptest.Dial(t, address).Expect("AUTH app secret", "-TRYAGAIN...")
	admin.Expect("GET {a}key", "$nil")

	store.IsOutdated.Store(false)
	testwait.Until(t, "the user is served again", func() bool {
		client.Send("GET {a}key")
		reply, err := client.TryReceive()
		return err == nil && reply.Type != '-'
	})
}

func TestLoginWaitsForTheUsersOfARestartedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := new(servertest.UserStore)
		client := startServerWithSlots(t, server.Config{Users: store}, func(s *virtualServer) { s.assignOwners(s.Self(), s.Self()) }).dial("")
		client.Expect("ACL SETUSER app on >secret", "+OK")
		store.IsOutdated.Store(true)
		time.AfterFunc(time.Second, func() { store.IsOutdated.Store(false) })
		client.Expect("AUTH app secret", "+OK")
	})
}

func TestChangeOfUsersThatWaitedDuringAPauseIsRefused(t *testing.T) {
	running := servertest.StartServer(t, server.Config{Users: new(servertest.UserStore)})
	client := resptest.Dial(t, running.Address)
	client.Expect("ACL SETUSER kept on", "+OK")
	running.SimulatePause(10*time.Second, func() { client.Send("ACL SETUSER stale on", "ACL DELUSER kept") })
	client.ExpectReplies("-UNAVAILABLE...", "-UNAVAILABLE...")
	client.Expect("ACL DELUSER stale kept", ":1")
}

// slowUserStore takes delay for its second update, which it first announces in started.
type slowUserStore struct {
	servertest.UserStore
	delay       time.Duration
	started     chan struct{}
	updateCount int
}

func (s *slowUserStore) UpdateUsers(edit topology.UserEdit) error {
	if s.updateCount++; s.updateCount == 2 {
		close(s.started)
		time.Sleep(s.delay)
	}
	return s.UserStore.UpdateUsers(edit)
}

func TestChangeOfUsersBehindASlowOneIsRefused(t *testing.T) {
	for name, isBuffered := range map[string]bool{"in the buffer": true, "in the socket": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := &slowUserStore{delay: server.DefaultDeadline + 100*time.Millisecond, started: make(chan struct{})}
			client := resptest.Dial(t, servertest.StartServer(t, server.Config{Users: store}).Address)
			client.Expect("ACL SETUSER first on", "+OK")
			if isBuffered {
				client.Send("ACL SETUSER slow on", "ACL SETUSER stale on")
			} else {
				client.Send("ACL SETUSER slow on")
				<-store.started
				client.Send("ACL SETUSER stale on")
			}
			client.ExpectReplies("+OK", "-UNAVAILABLE...")
			client.Expect("ACL DELUSER stale", ":0")
		})
	}
}

func TestChangeOfUsersOfAClosedConnectionRunsOnlyWithoutAWait(t *testing.T) {
	for delay, expected := range map[time.Duration]string{0: "+OK", server.DefaultDeadline: "-UNAVAILABLE..."} {
		executor := &manualExecutor{t: t, store: kvtest.NewExecutor(command.Machine{}), submissions: make(chan submission, 10)}
		running := servertest.StartServer(t, server.Config{Executor: executor, Users: new(servertest.UserStore)})
		client := resptest.Dial(t, running.Address)
		client.Send("WATCH key")
		watch := executor.takeSubmission(false)
		client.Send("ACL SETUSER stale on")
		if err := client.Conn.(interface{ CloseWrite() error }).CloseWrite(); err != nil {
			t.Fatal(err)
		}
		testwait.Until(t, "the close has arrived", running.HasClosedConnection)
		time.Sleep(delay)
		executor.execute(watch)
		client.ExpectReplies("+OK", expected)
	}
}

// quorumlessUserStore never learns the outcome of an update.
type quorumlessUserStore struct{ servertest.UserStore }

func (*quorumlessUserStore) UpdateUsers(topology.UserEdit) error { return kv.ErrOutcomeUnknown }

func TestAuditOfAnUnconfirmedChangeHasOnlyValidRules(t *testing.T) {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	config := server.Config{Users: new(quorumlessUserStore), Logger: slog.New(slog.NewTextHandler(logFile, nil))}
	client := resptest.Dial(t, servertest.StartServer(t, config).Address)
	client.Expect("ACL SETUSER app on >first-half second-half", "-UNKNOWN...")
	client.Expect("ACL SETUSER app <former-password +get", "-UNKNOWN...")
	log, err := os.ReadFile(logFile.Name())
	if text := string(log); err != nil || strings.Contains(text, "half") || !strings.Contains(text, "<(redacted) +get") {
		t.Errorf("the log is %q with the error %v, expected the valid rules and no password", text, err)
	}
}
