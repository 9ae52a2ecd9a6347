package blackbox

import (
	"cmp"
	"flag"
	"os/exec"
	"path/filepath"
	"testing"

	"sunkv/internal/testing/overlay"
)

var nextBinaryPath = flag.String("next-binary-output", "", "file in which TestRollingUpgrade keeps the binary of its next version")

// nextVersionPatches add a gated command, setting and record format, as docs/internals/versions.md describes.
// The current binary misreads a record in that format, and the version tag below must follow version.Max.
var nextVersionPatches = []overlay.Patch{
	{Path: "version/supported.go", Original: "Max = 7", Replacement: "Max = 8"},
	{
		Path: "topology/settings.go", Original: "type Settings struct {",
		Replacement: "type Settings struct {\nNextLimit int `json:\"next_limit\" min_version:\"8\"`",
	},
	{Path: "redis/spec/table.go", Original: "var Commands = []*Command{", Replacement: `var Commands = []*Command{
		newWrite("nextset", -3, oneKey).WithMinVersion(8), newRead("nextformat", 2, oneKey).WithMinVersion(8),`},
	{Path: "redis/command/table.go", Original: "var publicSpecs = []*Spec{", Replacement: `var publicSpecs = []*Spec{
		newSpec(250, "nextset", runSet),
		newSpec(251, "nextformat", func(e *execution, arguments [][]byte) error {
			record, _ := e.getRecord(appendObjectKey(nil, arguments[0]))
			return e.replyBoolean(len(record) > 0 && record[0] == 0x7f)
		}),`},
	{
		Path: "redis/command/keyspace.go", Original: "appendObject(e.recordScratch[:0], next)",
		Replacement: "appendObject(e.recordScratch[:0], next)\nif e.version >= 8 { e.recordScratch = append([]byte{0x7f}, e.recordScratch...) }",
	},
	{
		Path: "redis/command/record.go", Original: "func decodeObject(key, record []byte) object {",
		Replacement: "func decodeObject(key, record []byte) object {\nif len(record) > 0 && record[0] == 0x7f { record = record[1:] }",
	},
}

func buildNextBinary(t *testing.T) string {
	binary := cmp.Or(*nextBinaryPath, filepath.Join(t.TempDir(), "sunkv"))
	overlayPath := overlay.WriteFile(t, "../../internal", nextVersionPatches)
	if output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", binary, "sunkv/cmd/sunkv").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return binary
}
