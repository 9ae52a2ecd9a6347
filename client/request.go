package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"sunkv/internal/redis/spec"
)

const (
	// maxConcurrentShards limits the blocks of one pipeline that are in progress at once.
	maxConcurrentShards = 32
	// tokenLength base-32 characters hold 100 random bits. Tokens are replicated, so they are no longer than needed.
	tokenLength = 20
)

// keylessCommands take arguments, and a node answers them without a shard.
var keylessCommands = []string{"ping", "echo", "select", "client", "cluster", "command", "info", "pubsub", "publish", "spublish", "script"}

type tokenContextKey struct{}

// WithToken makes the write that is run with the returned context use token instead of a random one. For 10 minutes,
// the same write with the same token returns the first reply and changes nothing, from any process. A shard refuses a
// different write with that token. Such a write never returns ErrUnavailable, because an earlier call may have applied it.
func WithToken(ctx context.Context, token string) context.Context {
	return context.WithValue(ctx, tokenContextKey{}, token)
}

// chooseToken returns the token of a write, and whether it comes from the caller, who may have used it before.
func (r *request) chooseToken(ctx context.Context) (token string, isFromCaller bool) {
	if token, ok := ctx.Value(tokenContextKey{}).(string); ok || r.commands[0].Name() == "once" {
		return token, true
	}
	return rand.Text()[:tokenLength], false
}

// request is one command, or one block, with what is needed to route and to repeat it.
type request struct {
	commands []redis.Cmder
	isBlock  bool
	isWrite  bool
	// isPublish is set for PUBLISH and SPUBLISH without a write, which have no token and are not repeated once they may have run.
	isPublish bool
	// changesUser is set for ACL SETUSER and ACL DELUSER, to which the same applies.
	changesUser bool
	// hasMessage is set for any request with PUBLISH or SPUBLISH, which must use the publisher's node.
	hasMessage bool
	// These are the arguments of CLIENT PUBLISHER for the current attempt.
	publisherID, publisherEpoch uint64
	// key is the first key, if hasKey is set.
	key    string
	hasKey bool
	// tokenKey is the first key of a write, or nil. ONCE needs write access to its key.
	tokenKey *string
	// hasKeylessScript is set for a script without KEYS, which uses the shard of its block or else the default shard.
	hasKeylessScript bool
	// wasExecuted reports that the last attempt has got the replies of its block's commands. Their errors are then no refusals,
	// whatever a script has called them.
	wasExecuted bool
	// hasTimedOut reports that an attempt has got no reply in time.
	hasTimedOut bool
	// blockTimeout is the wait of a blocking command. Since a block never waits, a single blocking write is sent without a token.
	blockTimeout time.Duration
	// dependsOnStart is set for XREAD from "$" or "+", which would skip entries if it were repeated.
	dependsOnStart bool
	// tailArguments are those of XTAIL, or nil for any other command.
	tailArguments []string
	// tailCount is the COUNT of the last attempt, which precedes them.
	tailCount   int
	isTailRetry bool
}

func formatArgument(argument any) string {
	switch value := argument.(type) {
	case []byte:
		return string(value)
	case *string:
		return *cmp.Or(value, new(""))
	}
	return fmt.Sprint(argument)
}

func isPublish(sent redis.Cmder) bool { return sent.Name() == "publish" || sent.Name() == "spublish" }

func isUserChange(sent redis.Cmder) bool {
	arguments := sent.Args()
	return sent.Name() == "acl" && len(arguments) > 1 && slices.Contains([]string{"setuser", "deluser"}, strings.ToLower(formatArgument(arguments[1])))
}

// hasEffect reports whether an attempt without a reply can have changed something.
func (r *request) hasEffect() bool { return r.isWrite || r.isPublish || r.changesUser }

func newRequest(commands ...redis.Cmder) *request {
	r := &request{commands: commands, isBlock: len(commands) > 1}
	for _, added := range commands {
		known, arguments := spec.FindCommand([]byte(added.Name())), added.Args()
		r.hasMessage, r.changesUser = r.hasMessage || isPublish(added), r.changesUser || isUserChange(added)
		if known == nil || !known.AcceptsCount(len(arguments)) {
			r.addLikelyKey(added)
			continue
		}
		r.isWrite = r.isWrite || known.Write
		if known.FirstKey > 0 && !known.MayBlock() {
			r.addKey(formatArgument(arguments[known.FirstKey]), known.Write)
		} else {
			r.inspectOptions(known, added)
		}
	}
	r.isBlock, r.isPublish = r.isBlock || r.isWrite && r.blockTimeout == 0, r.hasMessage && !r.isWrite
	return r
}

func (r *request) addKey(key string, isWritten bool) {
	if !r.hasKey {
		r.key, r.hasKey = key, true
	}
	if isWritten && r.tokenKey == nil {
		r.tokenKey = &key
	}
}

// addLikelyKey puts a command that a node will refuse into the block that it must abort: that of its first argument with
// a hash tag, or else that of the default shard.
func (r *request) addLikelyKey(invalid redis.Cmder) {
	arguments := invalid.Args()
	if len(arguments) < 2 || slices.Contains(keylessCommands, invalid.Name()) {
		return
	}
	index := slices.IndexFunc(arguments, func(argument any) bool {
		return spec.FindShardName([]byte(formatArgument(argument))) != spec.DefaultShard
	})
	r.addKey(formatArgument(arguments[max(index, 1)]), false)
}

func (r *request) inspectOptions(known *spec.Command, added redis.Cmder) {
	words := make([][]byte, len(added.Args()))
	for index, argument := range added.Args() {
		words[index] = []byte(formatArgument(argument))
	}
	key, isValid := known.FindRoutingKey(words)
	keys, _, err := known.FindKeys(words)
	if !isValid {
		if known.IsScript() && err == nil {
			r.hasKeylessScript = true
		} else {
			r.addLikelyKey(added)
		}
		return
	}
	r.addKey(key, known.Write)
	r.blockTimeout = known.BlockTimeout(words)
	r.dependsOnStart = r.blockTimeout > 0 && !known.Write && slices.ContainsFunc(words[len(words)-len(keys):], func(id []byte) bool {
		return bytes.HasPrefix(id, []byte("$")) || bytes.HasPrefix(id, []byte("+"))
	})
}

func (r *request) shardName() string { return spec.FindShardName([]byte(r.key)) }

// send makes one attempt, and leaves the outcome in each command.
func (r *request) send(ctx context.Context, target *redis.Client, token string) {
	r.setError(nil)
	switch {
	case r.hasMessage:
		r.sendMessages(ctx, target, token)
	case r.isBlock:
		r.sendBlock(ctx, target, token)
	case r.blockTimeout > 0:
		// Outside a pipeline, go-redis ends a typed blocking command 10 s after its timeout, whatever the deadline of ctx.
		pipeline := target.Pipeline()
		_ = pipeline.Process(ctx, r.commands[0])
		_, err := pipeline.Exec(ctx)
		r.setError(err)
	default:
		r.setError(target.Process(ctx, r.commands[0]))
	}
}

func (r *request) sendBlock(ctx context.Context, target *redis.Client, token string) {
	block := target.TxPipeline()
	if r.isWrite && r.commands[0].Name() != "once" {
		block.Do(ctx, "once", *cmp.Or(r.tokenKey, &r.key), token)
	}
	for _, queued := range r.commands {
		_ = block.Process(ctx, queued)
	}
	sent, _ := block.Exec(ctx)
	// A refusal of EXEC is the error of every command.
	r.wasExecuted = slices.ContainsFunc(sent, func(answered redis.Cmder) bool { return answered.Err() == nil })
	// If ONCE was refused, its error names the cause.
	if len(sent) > len(r.commands) && sent[0].Err() != nil && !redis.IsExecAbortError(sent[0].Err()) {
		r.setError(sent[0].Err())
	}
}

func (r *request) setError(err error) {
	r.wasExecuted = false
	for _, failed := range r.commands {
		failed.SetErr(err)
	}
}

// findFailure returns the first error that calls for another attempt.
func (r *request) findFailure() (kind failureKind, isAmbiguous bool, cause error) {
	for _, sent := range r.commands {
		if _, isReply := errors.AsType[redis.Error](sent.Err()); isReply && r.wasExecuted {
			continue
		}
		sentKind, isSentAmbiguous := classifyError(sent.Err())
		if isAmbiguous = isAmbiguous || isSentAmbiguous; kind == noFailure && sentKind != noFailure {
			kind, cause = sentKind, sent.Err()
		}
	}
	return kind, isAmbiguous, cause
}

// findFirstError prefers the error that made EXEC abort to the EXECABORT of the block's other commands.
// It returns redis.Nil only if no command has failed, because callers treat that as success.
func findFirstError(commands []redis.Cmder) error {
	var abortErr, nullReplyErr error
	for _, finished := range commands {
		switch err := finished.Err(); {
		case err == nil:
		case errors.Is(err, redis.Nil):
			nullReplyErr = err
		case redis.IsExecAbortError(err):
			abortErr = cmp.Or(abortErr, err)
		default:
			return err
		}
	}
	return cmp.Or(abortErr, nullReplyErr)
}

func (c *Client) runCommand(ctx context.Context, single redis.Cmder) error {
	return c.runPrepared([]redis.Cmder{single}, func(prepared []redis.Cmder) { c.runWithRetries(ctx, newRequest(prepared...)) })
}

func (c *Client) runPipeline(ctx context.Context, commands []redis.Cmder) error {
	if len(commands) <= 2 || commands[0].Name() != "multi" || commands[len(commands)-1].Name() != "exec" {
		err := c.runPrepared(commands, func(prepared []redis.Cmder) { c.runByShard(ctx, prepared) })
		if errors.Is(err, ErrUnavailable) && slices.ContainsFunc(commands, mayHaveTakenEffect) {
			return fmt.Errorf("%w: only a part of the pipeline failed with %q", ErrOutcomeUnknown, err.Error())
		}
		return err
	}
	return c.runPrepared(commands[1:len(commands)-1], func(prepared []redis.Cmder) {
		block := newRequest(prepared...)
		block.isBlock = true
		c.runWithRetries(ctx, block)
	})
}

func mayHaveTakenEffect(finished redis.Cmder) bool {
	return newRequest(finished).hasEffect() && !errors.Is(finished.Err(), ErrUnavailable)
}

// runByShard publishes the messages among commands last, in order.
func (c *Client) runByShard(ctx context.Context, commands []redis.Cmder) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentShards)
	for _, part := range splitByShard(slices.DeleteFunc(slices.Clone(commands), isPublish)) {
		group.Go(func() error {
			c.runWithRetries(ctx, newRequest(part...))
			return nil
		})
	}
	_ = group.Wait()
	for _, sent := range commands {
		if isPublish(sent) {
			c.runWithRetries(ctx, newRequest(sent))
		}
	}
}

// splitByShard keeps the order within each shard. A retry of single commands could reorder them, and one of a block cannot.
func splitByShard(commands []redis.Cmder) (parts [][]redis.Cmder) {
	indexByShard := make(map[string]int)
	for _, added := range commands {
		single := newRequest(added)
		usesShard := single.hasKey || single.hasKeylessScript
		if index, found := indexByShard[single.shardName()]; found && usesShard {
			parts[index] = append(parts[index], added)
			continue
		}
		if usesShard {
			indexByShard[single.shardName()] = len(parts)
		}
		parts = append(parts, []redis.Cmder{added})
	}
	return parts
}
