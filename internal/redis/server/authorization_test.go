package server_test

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
)

// startServerWithUser returns a connection of the default user, and a function that connects as a user of the shard acme.
func startServerWithUser(t *testing.T) (admin *resptest.Client, dialUser func() *resptest.Client) {
	address := servertest.StartServer(t, server.Config{Users: new(servertest.UserStore), Deadline: time.Minute}).Address
	admin = resptest.Dial(t, address)
	admin.Expect("ACL SETUSER app on >secret ~{acme}* &{acme}* +@all -@admin", "+OK")
	return admin, func() *resptest.Client {
		client := resptest.Dial(t, address)
		client.Expect("AUTH app secret", "+OK")
		return client
	}
}

func expectDisconnection(t *testing.T, client *resptest.Client) {
	t.Helper()
	if reply, err := client.TryReceive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("received %v, %v, expected a closed connection", reply, err)
	}
}

func TestKeyPatternsCoverExtensions(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	client := dialUser()
	for _, text := range []string{"SCAN 0 MATCH {other}*", "SCAN 0 SHARD other", "DBSIZE", "DBSIZE SHARD other", "XTAIL tag STREAMS {other}s 0"} {
		client.Expect(text, "-NOPERM No permissions to access a key")
	}
	client.Expect("DBSIZE SHARD acme", ":0")
	for _, text := range []string{"ONCE {other}k token", "REQUIRE {other}k EXISTS"} {
		client.Send("MULTI", text, "EXEC")
		client.ExpectReplies("+OK", "-NOPERM...", "-EXECABORT...")
	}
	client.Send("WATCH {other}k", "MULTI", "SET {acme}k v", "EXEC")
	client.ExpectReplies("-NOPERM...", "+OK", "+QUEUED", "-EXECABORT...")
	client.Expect("SLOWLOG GET", "-NOPERM User app has no permissions to run the 'slowlog|get' command")
	client.Expect("ACL SETUSER app ~*", "-NOPERM User app has no permissions to run the 'acl|setuser' command")
	admin.Expect("ACL SETUSER default off", "-ERR The 'default' user cannot be changed...")
}

func TestOnceReplaysScriptAfterPermissionChange(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	client := dialUser()
	for range 2 {
		client.Send("MULTI", "ONCE {acme}n token", "EVAL return(redis.call(ARGV[1],KEYS[1])) 1 {acme}n incr", "EXEC")
		client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "[+OK :1]")
		admin.Expect("ACL SETUSER app ~{more}*", "+OK")
	}
}

func TestRevocationEndsWaitsAndBlocks(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	subscriber, tailer, blocked, inBlock, idle := dialUser(), dialUser(), dialUser(), dialUser(), dialUser()
	popper, consumer := dialUser(), dialUser()
	admin.Expect("XGROUP CREATE {acme}s group 0 MKSTREAM", "+OK")
	for client, text := range map[*resptest.Client]string{
		blocked: "XREAD BLOCK 0 STREAMS {acme}s 0", popper: "BLPOP {acme}list 0", consumer: "XREADGROUP GROUP group consumer BLOCK 0 STREAMS {acme}s >",
	} {
		client.Send("PING", text)
		client.ExpectReplies("+PONG")
	}
	subscriber.Expect("SUBSCRIBE {acme}news", `["subscribe"...`)
	tailer.Expect("XTAIL tag BLOCK 0 STREAMS {acme}s 0", "+OK")
	tailer.Expect("AUTH default any", "-ERR a connection with subscriptions or XTAIL cannot change its user...")
	inBlock.Send("MULTI", "SET {acme}k v")
	inBlock.ExpectReplies("+OK", "+QUEUED")

	admin.Expect("ACL SETUSER app resetkeys resetchannels", "+OK")
	for _, client := range []*resptest.Client{subscriber, tailer, blocked, popper, consumer} {
		expectDisconnection(t, client)
	}
	inBlock.Expect("EXEC", "-NOPERM ACLs rules changed...")
	idle.Expect("GET {acme}k", "-NOPERM...")
	admin.Send("EXISTS {acme}k", "ACL DELUSER app", "ACL SETUSER app on >other ~* +@all")
	admin.ExpectReplies(":0", ":1", "+OK")
	expectDisconnection(t, idle)
}

// gatedExecutor applies each pop at once, and passes it on with the function that delivers its result.
type gatedExecutor struct {
	*kvtest.Executor
	pops chan submission
}

func (e gatedExecutor) Submit(request *kv.Request, done func(kv.Response)) {
	if !request.IsPop {
		e.Executor.Submit(request, done)
		return
	}
	e.Executor.Submit(request, func(response kv.Response) { e.pops <- submission{request, func(kv.Response) { done(response) }} })
}

func TestRevokedConnectionGetsOnlyTheReplyToItsSentPop(t *testing.T) {
	t.Parallel()
	for _, scenario := range []struct {
		change, reply string
		commands      []string
	}{
		{"SETUSER app -scan", `["{acme}jobs" "a"]`, []string{"BLPOP {acme}jobs 0"}},
		{"DELUSER app", `"a"`, []string{"LPOP {acme}jobs"}},
		{"DELUSER app", `"a"`, []string{"LPOP {acme}jobs", "XREAD BLOCK 0 STREAMS {acme}s 0"}},
		{"DELUSER app", `"a"`, []string{"LPOP {acme}jobs", "XREAD BLOCK 0 STREAMS {acme}s {other}s 0 0"}},
	} {
		executor := gatedExecutor{kvtest.NewExecutor(command.Machine{}), make(chan submission, 1)}
		address := servertest.StartServer(t, server.Config{Executor: executor, Users: new(servertest.UserStore), Deadline: time.Minute}).Address
		admin, worker := resptest.Dial(t, address), resptest.Dial(t, address)
		admin.Expect("ACL SETUSER app on >secret ~* &* +@all", "+OK")
		admin.Expect("RPUSH {acme}jobs a b", ":2")
		worker.Expect("HELLO 3 AUTH app secret", "{...")
		worker.Expect("SUBSCRIBE news", `>["subscribe"...`)
		worker.Send(scenario.commands...)
		pop := testwait.Receive(t, executor.pops)
		admin.Send("ACL " + scenario.change)
		admin.Receive()
		testwait.Until(t, "no further pop may start", func() bool { return pop.request.Caller.CheckStart() != nil })
		admin.Send("PUBLISH news secret", "XADD {acme}s 1 secret 1")
		admin.ExpectReplies(":...", `"1-0"`)
		pop.done(kv.Response{})
		worker.ExpectReplies(scenario.reply)
		expectDisconnection(t, worker)
	}
}

func TestRevokedWaiterGetsNeitherAnElementNorAnError(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	worker, subscriber := dialUser(), dialUser()
	worker.Expect("LPOP {acme}jobs", "$nil")
	worker.Send("PING", "BLPOP {acme}jobs 0")
	worker.ExpectReplies("+PONG")
	subscriber.Expect("SUBSCRIBE {acme}news", `["subscribe"...`)
	admin.Expect("ACL SETUSER app -scan", "+OK")
	expectDisconnection(t, subscriber)
	admin.Expect("CLIENT KILL ID 1000000", ":0") // It waits until all connections have been revoked.
	admin.Expect("RPUSH {acme}jobs a", ":1")
	expectDisconnection(t, worker)
	admin.Expect("LLEN {acme}jobs", ":1")
}

func TestAddedPermissionsKeepSubscriptions(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	subscriber, other := dialUser(), dialUser()
	subscriber.Expect("SUBSCRIBE {acme}news", `["subscribe"...`)
	admin.Expect("ACL SETUSER other on nopass", "+OK")
	other.Expect("AUTH other any", "+OK")
	admin.Send("ACL SETUSER app >second <secret &{more}* +info demand-off", "ACL DELUSER other")
	admin.ExpectReplies("+OK", ":1")
	expectDisconnection(t, other)
	admin.Expect("PUBLISH {acme}news text", ":...")
	subscriber.ExpectReplies(`["message" "{acme}news" "text"]`)
}

func TestScriptDenialsAreLogged(t *testing.T) {
	t.Parallel()
	admin, dialUser := startServerWithUser(t)
	client := dialUser()
	admin.Expect("ACL SETUSER app resetkeys ~{acme}k* -echo", "+OK")
	for _, example := range []struct{ source, reason, object string }{
		{"redis.pcall('get','{acme}read') redis.pcall('get','{acme}second')", "key", "{acme}read"},
		{"redis.call('set',KEYS[1],1) redis.pcall('set','{acme}write',1)", "key", "{acme}write"},
		{"redis.call('publish','{acme}news','text') redis.pcall('publish','other','text')", "channel", "other"},
		{"redis.pcall('echo','text')", "command", "echo"},
	} {
		words := []string{"EVAL", example.source + " return 7", "1", "{acme}k"}
		reply := client.Call(words...)
		client.Expect("MULTI", "+OK")
		client.Call(words...)
		client.Expect("EXEC", "[:7]")
		if reply.String() != ":7" {
			t.Errorf("%s returned %v, expected :7", example.source, reply)
		}
		admin.Expect("ACL LOG 1", `[["count" :2 "reason" "`+example.reason+`" "context" "lua" "object" "`+example.object+`" "username" "app"...`)
	}
}

func TestACLListRecreatesUsers(t *testing.T) {
	t.Parallel()
	source, _ := startServerWithUser(t)
	source.Expect("ACL SETUSER indexer on >first >second demand-off %R~* +@read -client|list (~{a}x &{a}* +set)", "+OK")
	target, _ := startServerWithUser(t)
	target.Expect("ACL SETUSER app >stale ~{stale}*", "+OK")
	saved := source.Call("ACL", "LIST")
	for _, line := range saved.Elements {
		if words := strings.Fields(line.Text); words[1] != "default" {
			target.Expect("ACL SETUSER "+words[1]+" reset "+strings.Join(words[2:], " "), "+OK")
		}
	}
	target.Expect("ACL LIST", saved.String())
	target.Expect("AUTH indexer second", "+OK")
}
