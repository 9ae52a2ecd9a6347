package lifecycle_test

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"sunkv/internal/kv"
	"sunkv/internal/testing/virtualcluster"
)

const workloadKey = "{s}members"

// setWorkload adds unique members to one set, and checks reads of it, at random nodes.
type setWorkload struct {
	*fixture
	isPaused bool
	// Each read that starts now must return all of required, and none of forbidden.
	sent, required, forbidden []string
	checkedCount              int
}

func (w *setWorkload) sendRequests() {
	w.After(400*time.Millisecond, w.sendRequests)
	if w.isPaused {
		return
	}
	writer, reader := w.chooseNode(), w.chooseNode()
	member := fmt.Sprint("member", len(w.sent))
	w.sent = append(w.sent, member)
	writer.Executor.Submit(w.NewRequest(writer, "SADD", workloadKey, member), func(response kv.Response) {
		if response.Err == nil && string(response.Result) == ":1\r\n" {
			w.required = append(w.required, member)
		} else if errors.Is(response.Err, kv.ErrUnavailable) {
			w.forbidden = append(w.forbidden, member)
		}
	})
	checkReply := w.prepareCheck(reader)
	if reply, ok := w.TryRead(reader, "SMEMBERS", workloadKey); ok {
		checkReply(reply)
		return
	}
	reader.Executor.Submit(w.NewRequest(reader, "SMEMBERS", workloadKey), func(response kv.Response) {
		if response.Err == nil {
			checkReply(string(response.Result))
		}
	})
}

func (w *setWorkload) chooseNode() *virtualcluster.Node { return w.Nodes[w.Rand().IntN(len(w.Nodes))] }

// prepareCheck returns the check of a read that starts now at node.
func (w *setWorkload) prepareCheck(node *virtualcluster.Node) func(reply string) {
	required, forbidden := w.required, w.forbidden
	return func(reply string) {
		w.checkedCount++
		isPresent := make(map[string]bool)
		for line := range strings.FieldsSeq(reply) {
			isPresent[line] = true
		}
		for _, member := range required {
			if !isPresent[member] {
				w.t.Fatalf("a read at %s lacks the acknowledged %s: %.100q", node.Self.Name, member, reply)
			}
		}
		for _, member := range forbidden {
			if isPresent[member] {
				w.t.Fatalf("a read at %s has the refused or dropped %s", node.Self.Name, member)
			}
		}
	}
}

// pauseRequests returns once no request is in progress.
func (w *setWorkload) pauseRequests() {
	w.isPaused = true
	w.RunFor(10 * time.Second)
}
