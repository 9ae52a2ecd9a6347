package backup

import (
	"bytes"
	"testing"

	"sunkv/internal/control/backupfile"
	"sunkv/internal/topology"
)

func TestSourceNamesHoldTheChainOfCopies(t *testing.T) {
	for _, test := range []struct{ savedSources, savedName, targetName, expected string }{
		{"", "a", "a", ""},
		{"", "a", "b", "a"},
		{"a", "b", "b", "a"},
		{"a", "b", "c", "a b"},
		{"a", "b", "a", "b"},
		{"a", topology.FormatArchiveName("b", 1), "c", "a b"},
		{"a", topology.FormatArchiveName("b", 1), topology.FormatArchiveName("b", 1), "a"},
		{"a b c d e f g h i j k l m n o p", "q", "r", "a c d e f g h i j k l m n o p q"},
	} {
		header := &backupfile.Header{Name: []byte(test.savedName), SourceNames: bytes.Fields([]byte(test.savedSources))}
		if actual := string(bytes.Join(ListSourceNames(header, test.targetName), []byte(" "))); actual != test.expected {
			t.Errorf("%+v: the source names are %q", test, actual)
		}
	}
}
