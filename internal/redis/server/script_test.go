package server_test

import (
	"testing"
	"time"

	"sunkv/internal/redis/script"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/resptest"
)

func TestBlocksAndScriptsPublishOnceAndInOrder(t *testing.T) {
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	publisher, subscriber := resptest.Dial(t, address), resptest.Dial(t, address)
	subscriber.Expect("SUBSCRIBE news", `["subscribe" "news" :1]`)
	subscriber.Expect("SSUBSCRIBE {a}news", `["ssubscribe" "{a}news" :1]`)
	const publish = "EVAL redis.call('incr',KEYS[1]);redis.call('publish','news',ARGV[1]);"
	publisher.Send("PUBLISH news 1", publish+"return(5) 1 {a}k 2", "PUBLISH news 3", publish+"until 1 {a}k invalid",
		publish+"(''):rep(1):gsub('',('x'):rep(1e9)) 1 {a}k undone", publish+"error('e',0) 1 {b}k 4")
	publisher.ExpectReplies(":1", ":5", ":1", "-ERR Error compiling...", "-ERR script allocates...", "-ERR e...")
	for _, count := range []string{":1", ":0"} {
		publisher.Send("MULTI", "ONCE {a} token", "SPUBLISH {a}news 5", "INCR {a}k", "PUBLISH other x", "EXEC")
		publisher.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", "[+OK "+count+" :2 :0]")
	}
	publisher.Send("MULTI", "REQUIRE {a}k ABSENT", "PUBLISH news refused", "EXEC", "MULTI", "PUBLISH news discarded", "DISCARD")
	publisher.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "-EXECABORT REQUIRE...", "+OK", "+QUEUED", "+OK")
	publisher.Send("MULTI", "GET {a}k", "PUBLISH news 6", "EXEC", "GET {a}k", "MULTI", "PING", "PUBLISH news 7", "EXEC")
	publisher.ExpectReplies("+OK", "+QUEUED", "+QUEUED", `["2" :1]`, `"2"`, "+OK", "+QUEUED", "+QUEUED", "[+PONG :1]")
	subscriber.ExpectReplies(`["message" "news" "1"]`, `["message" "news" "2"]`, `["message" "news" "3"]`, `["message" "news" "4"]`,
		`["smessage" "{a}news" "5"]`, `["message" "news" "6"]`, `["message" "news" "7"]`)
}

func TestRepeatWithAnotherReplyOfScriptExistsGetsItsStoredReply(t *testing.T) {
	client := resptest.Dial(t, servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address)
	const source = "return(1)"
	digest := script.ComputeDigest([]byte(source))
	expectBlockReply := func(digests, text, expected string) {
		t.Helper()
		client.Send("MULTI", "ONCE k token", "SCRIPT EXISTS "+digests, "ECHO "+text, "INCR k", "EXEC")
		client.ExpectReplies("+OK", "+QUEUED", "+QUEUED", "+QUEUED", "+QUEUED", expected)
	}
	const storedReply = `[+OK [:0] "a" :1]`
	expectBlockReply(digest, "a", storedReply)
	client.Expect("SCRIPT LOAD "+source, `"`+digest+`"`)
	expectBlockReply(digest, "a", storedReply)
	expectBlockReply(digest, "b", "-EXECABORT ONCE token...")
	expectBlockReply(digest+" "+digest, "a", "-EXECABORT ONCE token...")
	expectBlockReply(script.ComputeDigest([]byte("return(2)")), "a", "-EXECABORT ONCE token...")
	client.Expect("GET k", `"1"`)
}
