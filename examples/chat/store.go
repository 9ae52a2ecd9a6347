package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"

	"github.com/redis/go-redis/v9"

	"sunkv/client"
)

// retainedEventCount is about how many events a disconnected reader can catch up on.
const retainedEventCount = 10_000

var (
	errConflict = errors.New("the item was changed or created by another request")
	errNotFound = errors.New("the item does not exist")
)

// Message is a chat message. Its author's client chooses ID, so that it can safely repeat a post.
type Message struct {
	ID      string `json:"id"`
	Author  string `json:"author" redis:"author"`
	Body    string `json:"body" redis:"body"`
	Version int64  `json:"version" redis:"version"`
}

// Page is part of a channel's history, newest first.
type Page struct {
	Messages []Message `json:"messages"`
	// Next is the cursor of the next older page, or empty after the last page.
	Next string `json:"next,omitempty"`
}

// Document is a text that is replaced as a whole.
type Document struct {
	Body    string `json:"body" redis:"body"`
	Version int64  `json:"version" redis:"version"`
}

// workspace is one team's data. Its keys share a hash tag, so they are one shard, and one block can change any of them.
//
//	{name}channel:C   stream of message ids
//	{name}message:M   hash: author, body, version
//	{name}document:D  hash: body, version
//	{name}events      stream of all changes
type workspace struct {
	client *client.Client
	name   string
}

func (w workspace) formatKey(kind, id string) string {
	return fmt.Sprintf("{%s}%s:%s", w.name, kind, id)
}

func (w workspace) formatEventsKey() string { return "{" + w.name + "}events" }

// commit applies the commands of build and one event, atomically and exactly once.
func (w workspace) commit(ctx context.Context, event []any, build func(block redis.Pipeliner)) error {
	_, err := w.client.TxPipelined(ctx, func(block redis.Pipeliner) error {
		build(block)
		block.XAdd(ctx, &redis.XAddArgs{Stream: w.formatEventsKey(), MaxLen: retainedEventCount, Approx: true, Values: event})
		return nil
	})
	if client.IsConditionFailed(err) {
		return errConflict
	}
	return err
}

func (w workspace) postMessage(ctx context.Context, channel string, message Message) error {
	key := w.formatKey("message", message.ID)
	event := []any{"type", "posted", "channel", channel, "message", message.ID, "author", message.Author, "body", message.Body}
	return w.commit(ctx, event, func(block redis.Pipeliner) {
		client.RequireAbsent(ctx, block, key)
		block.HSet(ctx, key, "author", message.Author, "body", message.Body, "version", 1)
		block.XAdd(ctx, &redis.XAddArgs{Stream: w.formatKey("channel", channel), Values: []any{"message", message.ID}})
	})
}

// editMessage replaces a message's body if the message still has the given version.
func (w workspace) editMessage(ctx context.Context, id string, version int64, body string) error {
	key := w.formatKey("message", id)
	return w.commit(ctx, []any{"type", "edited", "message", id, "body", body}, func(block redis.Pipeliner) {
		client.RequireField(ctx, block, key, "version", version)
		block.HSet(ctx, key, "body", body, "version", version+1)
	})
}

// listMessages returns up to count messages that are older than cursor, or the newest ones if cursor is empty.
func (w workspace) listMessages(ctx context.Context, channel, cursor string, count int) (Page, error) {
	newest := "+"
	if cursor != "" {
		newest = "(" + cursor
	}
	entries, err := w.client.XRevRangeN(ctx, w.formatKey("channel", channel), newest, "-", int64(count)).Result()
	if err != nil {
		return Page{}, err
	}
	page := Page{Messages: make([]Message, len(entries))}
	reads := make([]*redis.MapStringStringCmd, len(entries))
	pipeline := w.client.Pipeline()
	for index, entry := range entries {
		page.Messages[index].ID = fmt.Sprint(entry.Values["message"])
		reads[index] = pipeline.HGetAll(ctx, w.formatKey("message", page.Messages[index].ID))
	}
	_, err = pipeline.Exec(ctx)
	for index := 0; index < len(reads) && err == nil; index++ {
		err = reads[index].Scan(&page.Messages[index])
	}
	if len(entries) == count {
		page.Next = entries[count-1].ID
	}
	return page, err
}

func (w workspace) loadDocument(ctx context.Context, id string) (document Document, err error) {
	if err := w.client.HGetAll(ctx, w.formatKey("document", id)).Scan(&document); err != nil {
		return document, err
	}
	if document.Version == 0 {
		return document, errNotFound
	}
	return document, nil
}

// saveDocument replaces a document if it still has the given version. Version 0 creates it.
func (w workspace) saveDocument(ctx context.Context, id string, version int64, body string) error {
	key := w.formatKey("document", id)
	event := []any{"type", "saved", "document", id, "version", strconv.FormatInt(version+1, 10)}
	return w.commit(ctx, event, func(block redis.Pipeliner) {
		if version == 0 {
			client.RequireAbsent(ctx, block, key)
		} else {
			client.RequireField(ctx, block, key, "version", version)
		}
		block.HSet(ctx, key, "body", body, "version", version+1)
	})
}

func (w workspace) findEventsEnd(ctx context.Context) (cursor string, err error) {
	return w.client.FindStreamEnd(ctx, w.formatEventsKey())
}

func (w workspace) tailEvents(ctx context.Context, cursor string) iter.Seq2[client.StreamEntry, error] {
	return w.client.TailStream(ctx, w.formatEventsKey(), cursor)
}
