package blackbox

import (
	cryptorand "crypto/rand"
	"fmt"
	"slices"
	"strings"
)

const (
	// The shard has about 16 MB, so that a node writes its copy as tables.
	largeKeyCount   = 16_000
	largeValueBytes = 1000
	largePageSize   = 500
)

// largeShard has one writer, which repeats each block until it succeeds. Its content is therefore known.
type largeShard struct {
	*operator
	name   string
	keys   []string
	values map[string]string
}

func (p *operator) createLargeShard(name string, keyCount int) *largeShard {
	s := &largeShard{operator: p, name: name, values: map[string]string{}}
	for index := range keyCount {
		s.keys = append(s.keys, fmt.Sprintf("{%s}%d", name, index))
	}
	s.changeKeys(keyCount, 0)
	return s
}

// retryCommands returns the reply to the last command, and records nothing.
func (s *largeShard) retryCommands(n *node, commands ...[]string) []string {
	unrecorded := &run{cluster: s.cluster, start: s.start}
	operations, err := unrecorded.readUntilAnswered(n, func() []*operation { return []*operation{{Commands: commands}} })
	s.requireSuccess(err)
	return operations[0].Values
}

// changeKeys overwrites and deletes random keys.
func (s *largeShard) changeKeys(writeCount, deletionCount int) {
	var commands [][]string
	for position, index := range s.random.Perm(len(s.keys))[:writeCount+deletionCount] {
		key := s.keys[index]
		if position < deletionCount {
			delete(s.values, key)
			commands = append(commands, []string{"DEL", key})
			continue
		}
		value := make([]byte, largeValueBytes)
		_, _ = cryptorand.Read(value)
		s.values[key] = string(value)
		commands = append(commands, []string{"SET", key, s.values[key]})
	}
	for page := range slices.Chunk(commands, largePageSize) {
		s.retryCommands(choose(s.random, s.nodes), wrapInBlock(append([][]string{{"ONCE", s.keys[0], s.newToken()}}, page...)...)...)
	}
}

func (s *largeShard) verifyContent(nodes ...*node) {
	for _, n := range nodes {
		for page := range slices.Chunk(s.keys, largePageSize) {
			values := s.retryCommands(n, append([]string{"MGET"}, page...))
			for index, key := range page {
				if values[index] != s.values[key] {
					s.t.Fatalf("%s returns %.8q for %s, expected %.8q", n.Name, values[index], key, s.values[key])
				}
			}
		}
	}
}

// pinTo makes the first of nodes the leader, and the others readers.
func (s *largeShard) pinTo(shouldWait bool, nodes ...*node) {
	var readers []string
	for _, n := range nodes[1:] {
		readers = append(readers, n.Region)
	}
	s.retryAdminCommand("shard", "pin", s.name, "--leader", nodes[0].Region, "--readers", strings.Join(readers, ","), fmt.Sprint("--wait=", shouldWait))
}
