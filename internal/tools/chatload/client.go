package chatload

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"sunkv/internal/tools/respclient"
)

const (
	retryTimeout = 10 * time.Second
	retryDelay   = 50 * time.Millisecond
)

type command []string

// reply is a RESP value. arrival is set only at the top level.
type reply struct {
	text     string
	elements []reply
	arrival  time.Time
}

// parseNumber returns 0 for a null reply.
func (r reply) parseNumber() uint64 {
	number, _ := strconv.ParseUint(r.text, 10, 64)
	return number
}

// findElement returns a null reply if index is out of range.
func (r reply) findElement(index int) reply {
	if index < 0 || index >= len(r.elements) {
		return reply{}
	}
	return r.elements[index]
}

// convertTokens returns the first value of tokens, and the tokens after it.
func convertTokens(tokens []respclient.Token) (first reply, rest []respclient.Token) {
	first, rest = reply{text: string(tokens[0].Text), elements: make([]reply, tokens[0].CountElements())}, tokens[1:]
	for index := range first.elements {
		first.elements[index], rest = convertTokens(rest)
	}
	return first, rest
}

// retryPipeline is retryPipelineWithTimeout with retryTimeout.
func (r *runner) retryPipeline(region string, slot uint16, commands ...command) (replies []reply, retryCount int, err error) {
	return r.retryPipelineWithTimeout(retryTimeout, region, slot, commands...)
}

// retryPipelineWithTimeout repeats commands, which must be idempotent, until timeout. The first retry has no delay. After a
// connection's failure, the retry goes to the region's next node.
func (r *runner) retryPipelineWithTimeout(timeout time.Duration, region string, slot uint16, commands ...command) (replies []reply, retryCount int, err error) {
	var call respclient.Call
	call.RecordsReplyTimes = true
	for _, words := range commands {
		call.AddWords(words...)
	}
	client, deadline := r.clients[region], time.Now().Add(timeout)
	nodeIndex, err := client.Do(slot, &call)
	for ; err != nil; retryCount++ {
		if time.Now().After(deadline) || r.ctx.Err() != nil {
			return nil, retryCount, err
		}
		time.Sleep(time.Duration(min(retryCount, 1)) * retryDelay)
		if _, isServerError := errors.AsType[respclient.ServerError](err); isServerError {
			nodeIndex, err = client.Do(slot, &call)
		} else {
			nodeIndex = (nodeIndex + 1) % client.NodeCount()
			err = client.DoAtNode(nodeIndex, &call)
		}
	}
	replies, tokens := make([]reply, len(commands)), call.Tokens
	for index := range replies {
		replies[index], tokens = convertTokens(tokens)
		replies[index].arrival = call.ReplyTimes[index]
	}
	return replies, retryCount, nil
}

func wrapInBlock(commands ...command) []command {
	return slices.Concat([]command{{"MULTI"}}, commands, []command{{"EXEC"}})
}
