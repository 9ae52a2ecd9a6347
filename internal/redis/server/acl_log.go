package server

import (
	"fmt"
	"slices"
	"sync"

	"sunkv/internal/platform/mono"
	"sunkv/internal/redis/resp"
	"sunkv/internal/redis/spec"
)

const maxDenialCount, defaultListedDenialCount = 128, 10

type denial struct{ reason, context, object, userName string }

type denialEntry struct {
	denial
	count      int64
	lastClient string
	lastTime   mono.Time
}

// denialLog holds the entries of ACL LOG, newest first. It is safe for concurrent use.
type denialLog struct {
	mutex   sync.Mutex
	entries []denialEntry
}

func (l *denialLog) add(denied denial, client string, now mono.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := denialEntry{denied, 1, client, now}
	if index := slices.IndexFunc(l.entries, func(entry denialEntry) bool { return entry.denial == denied }); index >= 0 {
		added.count += l.entries[index].count
		l.entries = slices.Delete(l.entries, index, index+1)
	}
	l.entries = slices.Insert(l.entries[:min(len(l.entries), maxDenialCount-1)], 0, added)
}

func runACLLog(c *connection, operands [][]byte) (err error) {
	log, count := &c.server.denials, int64(defaultListedDenialCount)
	log.mutex.Lock()
	defer log.mutex.Unlock()
	if len(operands) > 0 && spec.IsKeyword(operands[0], "reset") {
		log.entries = nil
		return c.replyOK()
	} else if len(operands) > 0 {
		if count, err = spec.ParseInteger(operands[0]); err != nil {
			return err
		}
	}
	listed := log.entries[:min(max(count, 0), int64(len(log.entries)))]
	c.replies = resp.AppendArray(c.replies, len(listed))
	for _, entry := range listed {
		c.replies = resp.AppendInteger(resp.AppendBulk(c.session.protocol.AppendMap(c.replies, 7), "count"), entry.count)
		c.replies = appendBulks(c.replies, "reason", entry.reason, "context", entry.context, "object", entry.object, "username", entry.userName,
			"age-seconds", fmt.Sprintf("%.3f", c.backend.Clock.Now().Sub(entry.lastTime).Seconds()), "client-info", entry.lastClient)
	}
	return nil
}
