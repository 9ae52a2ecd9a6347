package acl

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"sunkv/internal/redis/spec"
)

// keyExamples has each command whose keys depend on its options. A word that starts with "key" is a key.
var keyExamples = map[string]string{
	"time": "", "xread": "COUNT 1 STREAMS key1 key2 0 0", "xreadgroup": "GROUP group consumer BLOCK 1 STREAMS key1 key2 > >",
	"eval evalsha eval_ro evalsha_ro": "source 2 key1 key2 argument", "sintercard zunion zinter zdiff": "2 key1 key2",
	"zunionstore zinterstore zdiffstore": "key0 2 key1 key2", "lmpop zmpop": "2 key1 key2 END", "blmpop bzmpop": "0 2 key1 key2 END",
}

func buildExample(t *testing.T, command *spec.Command) (words [][]byte) {
	for names, arguments := range keyExamples {
		if slices.Contains(strings.Fields(names), command.Name) {
			return bytes.Fields([]byte(command.Name + " " + arguments))
		}
	}
	if command.FirstKey == 0 {
		t.Fatalf("keyExamples lacks %s, which has no fixed key", command.Name)
	}
	wordCount, lastKey := command.Arity, command.LastKey
	if wordCount < 0 {
		wordCount = 2 - wordCount
	}
	if lastKey < 0 {
		lastKey += wordCount
	}
	words = slices.Repeat([][]byte{[]byte("argument")}, wordCount)
	for index := command.FirstKey; index <= lastKey; index += command.KeyStep {
		words[index] = fmt.Appendf(nil, "key%d", index)
	}
	return words
}

func TestPatternsCoverEachKeyOfEachCommand(t *testing.T) {
	writer, _ := Decode("~key*\n+@all")
	reader, _ := Decode("%R~key*\n+@all")
	for _, command := range spec.Commands {
		if command.ReadsAllKeys() { // The server's tests cover these.
			continue
		}
		words := buildExample(t, command)
		if decision := writer.Check(command, words); decision.Reason != Allowed {
			t.Errorf("%q: %s", words, decision.Describe("writer", true))
		}
		if isAllowed := reader.Check(command, words).Reason == Allowed; isAllowed == command.Write {
			t.Errorf("%q with read access: isAllowed = %v", words, isAllowed)
		}
		for index, word := range words {
			if changed := slices.Clone(words); bytes.HasPrefix(word, []byte("key")) {
				if changed[index] = []byte("other"); writer.Check(command, changed).Object != "other" {
					t.Errorf("%q is allowed without access to the key \"other\"", changed)
				}
			}
		}
	}
}

func TestWriteOnlyCommandsExist(t *testing.T) {
	for name := range writeOnlyCommands {
		if command := spec.FindCommand([]byte(name)); command == nil || !command.Write {
			t.Errorf("writeOnlyCommands has %q, which is no write", name)
		}
	}
}
