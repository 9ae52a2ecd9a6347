package server_test

import (
	"bytes"
	"fmt"
	"net"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/kv"
	"sunkv/internal/kv/kvtest"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/tools/respclient"
)

// constantStore returns one record for every key, so that only the server and the command layer are measured.
type constantStore struct {
	kv.Executor
	kv.Reader
	record []byte
}

func (s *constantStore) Get([]byte) ([]byte, bool) { return s.record, true }

func (s *constantStore) TryRead(request *kv.Request, buffer []byte) ([]byte, bool) {
	result, _ := command.Machine{}.Read(s, 0, request.Payload, buffer)
	return result, true
}

func (*constantStore) Submit(_ *kv.Request, done func(kv.Response)) {
	done(kv.Response{Result: resp.AppendOK(nil)})
}

// preparePipeline returns a function that sends a pipeline of GETs or SETs for different shards, and checks the replies.
func preparePipeline(t testing.TB, name string, depth int) func() {
	value := strings.Repeat("v", 300)
	var request kv.Request
	if err := command.FindSpec([]byte("SET")).Encode(&request, resp.RESP2, bytes.Fields([]byte("SET k "+value))); err != nil {
		t.Fatal(err)
	}
	store, shard := new(constantStore), kvtest.NewShard()
	shard.Apply(command.Machine{}, 1, request.Payload)
	shard.Scan(nil, nil, false, func(_, record []byte) bool {
		store.record = bytes.Clone(record)
		return false
	})
	connection, err := net.Dial("tcp", servertest.StartServer(t, server.Config{Executor: store}).Address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	var call respclient.Call
	wordCount, expected := 2, value
	if name == "SET" {
		wordCount, expected = 3, "OK"
	}
	for index := range depth {
		call.AddWords([]string{name, fmt.Sprintf("{workspace%d}doc:1", index), value}[:wordCount]...)
	}
	client := respclient.NewConn(connection)
	isWrong := func(reply respclient.Token) bool { return string(reply.Text) != expected }
	return func() {
		if err := client.Exchange(&call); err != nil || slices.ContainsFunc(call.Tokens, isWrong) {
			t.Fatalf("received %.200s and error %v", fmt.Sprint(call.Tokens), err)
		}
	}
}

func TestLocalGetAllocatesNothing(t *testing.T) {
	if info, _ := debug.ReadBuildInfo(); slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("the race detector makes sync.Pool drop items")
	}
	if count := testing.AllocsPerRun(500, preparePipeline(t, "GET", 16)); count != 0 {
		t.Errorf("a pipeline of 16 GETs makes %v allocations", count)
	}
}

// BenchmarkGet reports the time per pipeline, with the client's share. The difference between depths is the cost of a GET.
func BenchmarkGet(b *testing.B) { benchmarkPipelines(b, "GET") }

func BenchmarkSet(b *testing.B) { benchmarkPipelines(b, "SET") }

func benchmarkPipelines(b *testing.B, name string) {
	for _, depth := range []int{1, 16, 96} {
		b.Run(fmt.Sprint("depth ", depth), func(b *testing.B) {
			runPipeline := preparePipeline(b, name, depth)
			b.ReportAllocs()
			for b.Loop() {
				runPipeline()
			}
		})
	}
}
