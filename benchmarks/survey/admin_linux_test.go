package survey_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"sunkv/internal/testing/processcluster"
)

var largeShardCount = flag.Int("shards", 3000, "number of shards in the large cluster of BenchmarkAdmin")

// adminCommands run in order. Each must succeed, and print expectedText. The shard "main" has most of the data.
var adminCommands = []struct{ template, expectedText string }{
	{"status", "tokyo"}, {"node list", "virginia"}, {"region list", "virginia"}, {"settings --link-mbit-s 10000", "10000"}, {"upgrade status", "tokyo"},
	{"shard list", "main"}, {"shard show main", "tokyo"}, {"shard copies main", "virginia"}, {"shard check main", "main"},
	{"shard create created --regions tokyo,frankfurt,virginia", "created"}, {"shard restrict main --regions tokyo,frankfurt,virginia --wait", "main"},
	{"shard pin main --leader frankfurt --wait", "main"}, {"shard unpin main", "main"},
	{"hint add main --region virginia --start $start --end $end", ""}, {"hint import $directory/hints.csv", ""}, {"hint list", "main"}, {"hint remove main", ""},
	{"demand import $directory/demand.csv", ""}, {"node reserve --owner survey $node", "tokyo"}, {"node release --owner survey $node", ""},
	{"recover --dry-run", ""}, {"backup $directory/backup", ""}, {"restore $directory/backup --check", ""},
	{"shard drop main --yes", "main"}, {"restore $directory/backup --shard main", ""},
}

// BenchmarkAdmin times the admin commands of the command line, on a small and a large cluster.
func BenchmarkAdmin(b *testing.B) {
	b.Run("small", func(b *testing.B) { measureAdminCommands(b, 10, 10) })
	b.Run("large", func(b *testing.B) { measureAdminCommands(b, *largeShardCount, 5**largeElementCount) })
}

func measureAdminCommands(b *testing.B, shardCount, recordCount int) {
	node, probe := startCluster(b)
	send := connectGoClient(b, server{sunkvName, node.ClientAddress, node.PID})
	source := generator{inputSize{elementCount: recordCount, batchCount: 500, valueBytes: 1000}, "main", rand.New(rand.NewPCG(*seed, 0))}
	_, _, err := send(source.generateFill("HSET @h [ f$j $value ]"))
	failOnError(b, err)

	formatHour := func(offset time.Duration) string {
		return time.Now().UTC().Truncate(time.Hour).Add(offset * time.Hour).Format(time.RFC3339)
	}
	variables := map[string]string{"directory": b.TempDir(), "start": formatHour(48), "end": formatHour(50), "node": node.Name}
	files := map[string][]byte{"hints.csv": []byte("shard,region,start,end\n"), "demand.csv": []byte("start,minutes,shard,region,reads,writes\n")}
	var creators errgroup.Group
	creators.SetLimit(32)
	for index := range shardCount {
		shard := fmt.Sprint("s", index)
		creators.Go(func() error {
			_, _, err := send([]request{{{"SET", "{" + shard + "}key", "value"}}})
			return err
		})
		files["hints.csv"] = fmt.Appendf(files["hints.csv"], "%s,virginia,%s,%s\n", shard, variables["start"], variables["end"])
		for hour := range time.Duration(24) {
			files["demand.csv"] = fmt.Appendf(files["demand.csv"], "%s,60,%s,tokyo,100,10\n", formatHour(hour-25), shard)
		}
	}
	failOnError(b, creators.Wait())
	for name, content := range files {
		failOnError(b, os.WriteFile(filepath.Join(variables["directory"], name), content, 0o600))
	}

	fmt.Println("Columns: elapsed ms; slowest read of another shard in ms.")
	for _, command := range adminCommands {
		arguments := strings.Fields(os.Expand(command.template, func(name string) string { return variables[name] }))
		start := time.Now()
		maxLatency := probeReads(b, probe, func() {
			output, err := processcluster.RunCommand(b, append(arguments, "--admin", node.AdminAddress)...)
			if err != nil || !strings.Contains(output, command.expectedText) {
				b.Errorf("%s printed %.200q with error %v, expected %q", command.template, output, err, command.expectedText)
			}
		})
		fmt.Printf("%s | %6d | %5.1f | %s\n", b.Name(), time.Since(start).Milliseconds(), 1000*maxLatency.Seconds(), command.template)
	}
	if replies, _, err := send([]request{{{"HLEN", "{main}h"}}}); err != nil || replies[0] != int64(recordCount) {
		b.Errorf("HLEN of the restored hash is %v with error %v, expected %d", replies, err, recordCount)
	}
}
