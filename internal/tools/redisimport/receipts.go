package redisimport

import (
	"context"
	"fmt"
)

// A receipt names the first and the last key of a committed block. It is a field of a hash in the block's shard, and is written
// in that block. The checkpoint's file lacks the blocks in flight at an interruption, so a resumed run needs the receipts to
// tell their keys from those of a client.

// receiptScanCount is the COUNT of HSCAN.
const receiptScanCount = 1000

func formatInternalKey(shard, suffix string) string { return "{" + shard + "}sunkv-import:" + suffix }

func (c *checkpoint) formatReceiptKey(shard string) string {
	return formatInternalKey(shard, "receipts:"+c.header.ID)
}

// newReceipt returns the command that must end the block that writes keys.
func (w *rangeWriter) newReceipt(keys keyInterval) *block {
	receipt := newCommand("hset", keys.first, keys.last)
	receipt.byteCount = 0 // It is not imported data, and maxBlockBytes leaves space for it.
	return newBlock(w.checkpoint.formatReceiptKey(w.shard), receipt)
}

func (t Target) readReceipts(ctx context.Context, key string) (receipts []keyInterval, err error) {
	for cursor := "0"; ; {
		reply, err := t.Client.Do(ctx, "hscan", key, cursor, "count", receiptScanCount).Result()
		if err != nil {
			return nil, fmt.Errorf("read %q: %w", key, err)
		}
		for pairs := asArray(getElement(reply, 1)); len(pairs) >= 2; pairs = pairs[2:] {
			receipts = append(receipts, keyInterval{asText(pairs[0]), asText(pairs[1])})
		}
		if cursor = asText(getElement(reply, 0)); cursor == "0" {
			return receipts, nil
		}
	}
}

// deleteKeys writes only if one of keys exists, because any write would create a dropped shard again, in the wrong region.
func (t Target) deleteKeys(ctx context.Context, keys ...any) error {
	count, err := t.Client.Do(ctx, append([]any{"exists"}, keys...)...).Int()
	if err == nil && count > 0 {
		err = t.Client.Do(ctx, append([]any{"del"}, keys...)...).Err()
	}
	if err != nil {
		return fmt.Errorf("delete the temporary key %q: %w", keys[0], err)
	}
	return nil
}
