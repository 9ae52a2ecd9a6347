package architecture

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestRedisPackagesUseOnlyInjectedTime(t *testing.T) {
	// The net package takes a socket's deadline in the time of the runtime.
	const socketDeadline = "SetReadDeadline(time.Now()"
	pattern := regexp.MustCompile(`\btime\.(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)\(`)
	for _, path := range listPackages(t, "-f", `{{range .GoFiles}}{{$.ImportPath}}/{{.}} {{end}}`, "sunkv/internal/redis/...") {
		source, err := os.ReadFile("../.." + strings.TrimPrefix(path, "sunkv"))
		if err != nil {
			t.Fatal(err)
		}
		if call := pattern.FindString(strings.ReplaceAll(string(source), socketDeadline, "")); call != "" {
			t.Errorf("%s calls %s), expected mono.Clock or mono.Timers", path, call)
		}
	}
}
