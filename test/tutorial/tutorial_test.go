// Package tutorial runs the commands of docs/guide/getting-started.md.
package tutorial

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sunkv/internal/testing/processcluster"
)

// hangTimeout only turns a hang into a failure.
const hangTimeout = 5 * time.Minute

func TestMain(m *testing.M) { processcluster.Main(m) }

// readScript returns the page's shell blocks from the secured cluster on, with free ports.
func readScript(t *testing.T) (script string) {
	page, err := os.ReadFile("../../docs/guide/getting-started.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "## Run a secured cluster")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		script += match[1]
	}
	basePort := processcluster.ReservePorts(t, 4)
	return regexp.MustCompile(`\b70\d\d\b`).ReplaceAllStringFunc(strings.ReplaceAll(script, "8080", "7030"), func(port string) string {
		offset, _ := strconv.Atoi(port[2:])
		return strconv.Itoa(basePort + offset)
	})
}

func TestSecuredClusterChatBackupAndRestore(t *testing.T) {
	processcluster.RequireProgram(t, "curl", "--version")
	binaryDirectory := filepath.Dir(processcluster.BuildBinary(t))
	if output, err := exec.Command("go", "build", "-o", binaryDirectory, "sunkv/examples/chat").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
	defer cancel()
	shell := exec.CommandContext(ctx, "bash", "-eu", "-c", readScript(t))
	shell.Dir, shell.Env = t.TempDir(), append(os.Environ(), "PATH="+binaryDirectory+":"+os.Getenv("PATH"))
	shell.SysProcAttr, shell.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	output, err := shell.CombinedOutput()
	t.Logf("output:\n%s", output)
	if err != nil {
		if shell.Process != nil {
			_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL) // The nodes are in the shell's process group.
		}
		t.Fatal(err)
	}
	const resultPattern, warning = `\d+ messages appear|Restored 1 of 1`, "node_unreachable: node frankfurt-1 does not answer"
	results := regexp.MustCompile(resultPattern)
	expected := []string{"10 messages appear", "90 messages appear", "Restored 1 of 1", "90 messages appear"}
	if actual := results.FindAllString(string(output), -1); !slices.Equal(actual, expected) {
		t.Fatalf("results are %q, expected %q", actual, expected)
	}
	// The node is killed between the second and the third result. Other commands print the warning too if it stalls for 2 s.
	if section := results.Split(string(output), -1)[2]; !strings.Contains(section, warning) {
		t.Errorf("the output after the node's failure lacks %q:\n%s", warning, section)
	}
}
