// Package differential_test sends the same seeded commands to sunkv and to valkey-server, and compares the replies.
package differential_test

import (
	"cmp"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/redis/command"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/server"
	"sunkv/internal/redis/server/servertest"
	"sunkv/internal/testing/processcluster"
	"sunkv/internal/testing/resptest"
	"sunkv/internal/testing/testwait"
	"sunkv/internal/tools/devcluster"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the comparison with Valkey")
	seedCount = flag.Uint64("seed-count", 8, "number of seeds of the comparison with Valkey")
)

const stepsPerSeed = 5000

// startValkey returns the path of a new server's Unix socket.
func startValkey(t *testing.T) string {
	const binary = "valkey-server"
	processcluster.RequireProgram(t, "sh", "-c", binary+" --version | grep ' v=9[.]'")
	// t.TempDir can exceed the length limit of a socket's path.
	directory, err := os.MkdirTemp("", "valkey")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "socket")
	server := exec.Command(binary, "--port", "0", "--unixsocket", path, "--save", "", "--dir", directory, "--hz", "500")
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		os.RemoveAll(directory)
	})
	return path
}

func dialValkey(t *testing.T, path string) *resptest.Client {
	var connection net.Conn
	testwait.Until(t, "valkey-server listens", func() bool {
		connection, _ = net.Dial("unix", path)
		return connection != nil
	})
	return resptest.NewClient(t, connection)
}

// clientPair sends the same commands to both servers.
type clientPair struct {
	t             *testing.T
	sunkv, valkey *resptest.Client
	// history is shared by all pairs of a test.
	history *[]string
	// queued holds the names of the commands after MULTI.
	queued []string
	// successCounts counts the replies other than errors, by command name.
	successCounts map[string]int
}

func (p *clientPair) compare(words ...string) {
	p.t.Helper()
	name := strings.ToLower(words[0])
	actual, expected := p.sunkv.Call(words...), p.valkey.Call(words...)
	*p.history = append(*p.history, fmt.Sprintf("%.40q -> %.100s", words[:min(len(words), 12)], expected))
	if !p.areEquivalent(name, actual, expected) {
		p.t.Fatalf("sunkv returned\n%.2000s\nValkey returned\n%.2000s\nfor the last of:\n%s",
			actual, expected, strings.Join((*p.history)[max(0, len(*p.history)-12):], "\n"))
	}
	if expected.Matches("+QUEUED") {
		p.queued = append(p.queued, name)
	} else if name == "exec" || name == "discard" {
		p.queued = nil
	} else if expected.Type != '-' {
		p.successCounts[name]++
	}
}

func (p *clientPair) areEquivalent(name string, actual, expected resptest.Reply) bool {
	if name[0] == 'z' || strings.HasPrefix(name, "bz") {
		actual, expected = normalizeScores(actual), normalizeScores(expected)
	}
	if actual.Type != expected.Type || len(actual.Elements) != len(expected.Elements) || len(expected.Elements) == 0 && expected.Type != ':' {
		return actual.String() == expected.String()
	}
	switch name {
	case "exec":
		for index, queuedName := range p.queued {
			if !p.areEquivalent(queuedName, actual.Elements[index], expected.Elements[index]) {
				return false
			}
		}
		return true
	case "ttl", "expiretime":
		return areClose(actual, expected, 600)
	case "pttl", "pexpiretime":
		return areClose(actual, expected, 600_000)
	case "httl", "hexpiretime", "hpttl", "hpexpiretime":
		return slices.EqualFunc(actual.Elements, expected.Elements, func(a, b resptest.Reply) bool { return p.areEquivalent(name[1:], a, b) })
	case "xinfo", "xpending":
		alignStreamInfo(actual, expected, name == "xpending")
	case "hgetall":
		return slices.Equal(sortGroups(actual, 2), sortGroups(expected, 2))
	case "hkeys", "hvals", "smembers", "spop", "srandmember", "sunion", "sinter", "sdiff":
		return slices.Equal(sortGroups(actual, 1), sortGroups(expected, 1))
	case "scan", "hscan", "sscan", "zscan":
		return actual.Elements[0].Text == "0" && slices.Equal(sortGroups(actual.Elements[1], 1), sortGroups(expected.Elements[1], 1))
	}
	return actual.String() == expected.String()
}

// alignStreamInfo copies to actual the values of expected that describe Valkey's memory layout, and the times that are close.
func alignStreamInfo(actual, expected resptest.Reply, isPendingList bool) {
	alignTime := func(actual *resptest.Reply, expected resptest.Reply) {
		a, _ := strconv.ParseInt(actual.Text, 10, 64)
		b, _ := strconv.ParseInt(expected.Text, 10, 64)
		if actual.Type == ':' && expected.Type == ':' && min(a, b) >= 0 && max(a-b, b-a) <= 600_000 {
			*actual = expected
		}
	}
	for index := range min(len(actual.Elements), len(expected.Elements)) {
		element, expectedElement := &actual.Elements[index], expected.Elements[index]
		switch label, length := expected.Elements[max(index-1, 0)].Text, len(element.Elements); {
		case strings.HasPrefix(label, "radix-tree"):
			*element = expectedElement
		case slices.Contains([]string{"idle", "inactive", "seen-time", "active-time"}, label):
			alignTime(element, expectedElement)
		case isPendingList && length >= 3 && length == len(expectedElement.Elements):
			alignTime(&element.Elements[length-2], expectedElement.Elements[length-2])
		default:
			alignStreamInfo(*element, expectedElement, label == "pending")
		}
	}
}

// normalizeScores keeps the value and the notation of each number. Valkey keeps the sign of a zero in one of its two
// encodings of sorted sets, and prints some values with more digits than identify them.
func normalizeScores(reply resptest.Reply) resptest.Reply {
	if value, err := strconv.ParseFloat(reply.Text, 64); err == nil {
		_, exponent, _ := strings.Cut(reply.Text, "e")
		reply.Text = strings.TrimSpace(fmt.Sprint(cmp.Or(value, 0), " ", exponent))
	}
	for index, element := range reply.Elements {
		reply.Elements[index] = normalizeScores(element)
	}
	return reply
}

// areClose allows for the time between the two servers' executions.
func areClose(actual, expected resptest.Reply, tolerance int64) bool {
	a, _ := strconv.ParseInt(actual.Text, 10, 64)
	b, _ := strconv.ParseInt(expected.Text, 10, 64)
	return a == b || a > 0 && b > 0 && max(a-b, b-a) <= tolerance
}

func sortGroups(reply resptest.Reply, groupSize int) (groups []string) {
	for group := range slices.Chunk(reply.Elements, groupSize) {
		groups = append(groups, fmt.Sprint(group))
	}
	slices.Sort(groups)
	return groups
}

// compareBlock runs a MULTI block, perhaps after WATCH and a command of another connection.
func (p *clientPair) compareBlock(g *generator, other *clientPair) {
	if g.isOneIn(2) {
		key := g.generateKey(g.pick("S", "H", "X", "M", "Z", "L")[0])
		p.compare("WATCH", key)
		template := g.pick("GET key", "SET key value NX", "DEL key", "HSET key field value", "HDEL key field", "PERSIST key",
			"EXPIRE key seconds", "XADD key new-id field value", "XDEL key id", "XTRIM key trim", "INCR key",
			"LPUSHX key field", "LPOP key length", "LREM key 0 value", "LTRIM key 0 integer", "LSET key list-index value",
			"SADD key field", "SREM key field", "ZADD key score field", "ZREM key field", "HEXPIRE key seconds fields", "HPERSIST key fields")
		words := g.expandTemplate(template, 'S')
		words[1] = key
		other.compare(words...)
		if g.isOneIn(4) {
			other.compare("DEL", key)
		}
		if g.isOneIn(8) {
			p.compare("UNWATCH")
		}
	}
	p.compare("MULTI")
	for range g.random.IntN(5) {
		if words := g.generateCommand(); !isRefusedEarly(words) {
			p.compare(words...)
		}
	}
	if g.isOneIn(10) {
		p.compare(strings.Fields(g.pick("MULTI", "WATCH {t}S1", "UNWATCH", "NOSUCHCOMMAND a b"))...)
	}
	p.compare(g.pick("EXEC", "EXEC", "EXEC", "EXEC", "EXEC", "DISCARD"))
}

// isRefusedEarly reports a documented difference. The options of SCAN and XREAD select the shard, so an invalid one
// aborts a block, whereas Valkey returns the error from EXEC. Likewise for the arguments of PING.
func isRefusedEarly(words []string) bool {
	arguments := make([][]byte, len(words))
	for index, word := range words {
		arguments[index] = []byte(word)
	}
	spec := command.FindSpec(arguments[0])
	if spec == nil {
		return len(words) > 2
	}
	return spec.FirstKey == 0 && spec.Encode(new(kv.Request), resp.RESP2, arguments) != nil
}

// comparison sends commands over two connections to each server, one in RESP2 and one in RESP3.
type comparison struct {
	generator *generator
	pairs     [2]*clientPair
}

func newComparison(t *testing.T, seed uint64, valkeyPath string, addresses [2]string, successCounts map[string]int) *comparison {
	c, history := &comparison{generator: newGenerator(seed)}, new([]string)
	for index, address := range addresses {
		c.pairs[index] = &clientPair{t: t, sunkv: resptest.Dial(t, address), valkey: dialValkey(t, valkeyPath), history: history, successCounts: successCounts}
	}
	c.pairs[0].valkey.Expect("FLUSHALL", "+OK")
	c.pairs[1].sunkv.Expect("HELLO 3", `{"server"...`)
	c.pairs[1].valkey.Expect("HELLO 3", `{"server"...`)
	return c
}

func (c *comparison) runSteps(stepCount int) {
	for range stepCount {
		if index := c.generator.random.IntN(2); c.generator.isOneIn(10) {
			c.pairs[index].compareBlock(c.generator, c.pairs[1-index])
		} else {
			c.pairs[index].compare(c.generator.generateCommand()...)
		}
	}
}

func TestMain(m *testing.M) { processcluster.Main(m) }

func TestRepliesMatchValkeyInMemory(t *testing.T) {
	t.Parallel()
	valkeyPath, successCounts := startValkey(t), make(map[string]int)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
			newComparison(t, seed, valkeyPath, [2]string{address, address}, successCounts).runSteps(stepsPerSeed)
		})
	}
	for _, spec := range command.ListSpecs() {
		// XSETID differs for a lower id, which the generator cannot avoid. TestXSetIDMatchesValkey compares it.
		if successCounts[spec.Name] == 0 && !slices.Contains([]string{"once", "require", "time", "dbsize", "memory", "xsetid"}, spec.Name) && !spec.IsScript() {
			t.Errorf("no %s command succeeded, so the test does not cover it", spec.Name)
		}
	}
}

// The two connections are in different regions, and the shard's leader moves between batches of steps.
func TestRepliesMatchValkeyOnACluster(t *testing.T) {
	t.Parallel()
	valkeyPath := startValkey(t)
	nodes := processcluster.StartCluster(t, devcluster.Options{Regions: processcluster.ThreeRegions}).Nodes()
	c := newComparison(t, *firstSeed, valkeyPath, [2]string{nodes[0].ClientAddress, nodes[1].ClientAddress}, make(map[string]int))
	for index, leader := range nodes {
		c.runSteps(stepsPerSeed / 6)
		reader := nodes[(index+1)%len(nodes)]
		if _, err := processcluster.RunCommand(t, "shard", "pin", "t", "--leader", leader.Region, "--readers", reader.Region, "--wait", "--admin", leader.AdminAddress); err != nil {
			t.Fatal(err)
		}
	}
	c.runSteps(stepsPerSeed / 6)
}

func TestScoreNotationMatchesValkey(t *testing.T) {
	address := servertest.StartServer(t, server.Config{Deadline: time.Minute}).Address
	c := newComparison(t, 1, startValkey(t), [2]string{address, address}, make(map[string]int))
	for exponent := -25; exponent < 20; exponent++ {
		for index, mantissa := range []string{"1", "-1.5", "1.2345678", "-9.87654321012"} {
			c.pairs[index%2].compare("ZINCRBY", "{t}scores", fmt.Sprint(mantissa, "e", exponent), fmt.Sprint(index, exponent))
		}
	}
}
