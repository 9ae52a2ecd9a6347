package demand

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/google/btree"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demandcsv"
	"sunkv/internal/placement/forecast"
	"sunkv/internal/platform/eventloop"
	"sunkv/internal/platform/peer"
	"sunkv/internal/topology"
)

// MaxHintCount limits the pending hints of one shard in one region.
const MaxHintCount = 1000

func newHintLimitError(shardName, region string, count int) error {
	return fmt.Errorf("shard %q would have %d pending hints in %s: expected at most %d", shardName, count, region, MaxHintCount)
}

// GroupHints sorts hints by shard and region, and drops those that have ended or that a later one replaces. It returns
// parts of at most MaxImportRows, each with all hints of its shards and regions.
func GroupHints(hints []demandcsv.Hint, now time.Time) (parts [][]demandcsv.Hint, err error) {
	comparePairs := func(a, b demandcsv.Hint) int {
		return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Region, b.Region))
	}
	compareHints := func(a, b demandcsv.Hint) int {
		return cmp.Or(comparePairs(a, b), a.Start.Compare(b.Start), a.End.Compare(b.End))
	}
	hints = slices.DeleteFunc(hints, func(hint demandcsv.Hint) bool { return !hint.End.After(now) })
	slices.Reverse(hints)
	slices.SortStableFunc(hints, compareHints)
	hints = slices.CompactFunc(hints, func(a, b demandcsv.Hint) bool { return compareHints(a, b) == 0 })
	partStart, pairStart := 0, 0
	for index, hint := range hints {
		if index+1 < len(hints) && comparePairs(hint, hints[index+1]) == 0 {
			continue
		}
		if count := index + 1 - pairStart; count > MaxHintCount {
			return nil, newHintLimitError(hint.Shard, hint.Region, count)
		}
		if pairStart = index + 1; pairStart-partStart > MaxImportRows-MaxHintCount || pairStart == len(hints) {
			parts, partStart = append(parts, hints[partStart:pairStart]), pairStart
		}
	}
	return parts, nil
}

// appendHint adds hint to the last element of list if that is of the same shard.
func appendHint(list []*ShardHints, shardName string, hint forecast.Hint) []*ShardHints {
	if len(list) == 0 || string(list[len(list)-1].Shard) != shardName {
		list = append(list, &ShardHints{Shard: []byte(shardName)})
	}
	last := list[len(list)-1]
	last.Hints = append(last.Hints, &ShardHints_Hint{Start: hint.Start, End: hint.End, ReadsPerHour: hint.ReadsPerHour})
	return list
}

func (h *ShardHints) decode() []forecast.Hint {
	hints := make([]forecast.Hint, len(h.Hints))
	for index, hint := range h.Hints {
		hints[index] = forecast.Hint{Start: hint.Start, End: hint.End, ReadsPerHour: hint.ReadsPerHour}
	}
	return hints
}

func describeHint(shardName, region string, hint forecast.Hint) adminapi.Hint {
	return adminapi.Hint{Shard: shardName, Region: region, Start: time.Unix(hint.Start, 0).UTC(), End: time.Unix(hint.End, 0).UTC(), ReadsPerHour: hint.ReadsPerHour}
}

func compareListedHints(a, b adminapi.Hint) int {
	return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Region, b.Region), a.End.Compare(b.End))
}

func keepEarliestHints(hints []adminapi.Hint, count uint32) []adminapi.Hint {
	slices.SortFunc(hints, compareListedHints)
	return hints[:min(len(hints), int(count))]
}

// QueryHints runs query at the nodes that store the hints of region, or of all regions if that is empty. done runs once
// all have replied, or timed out. A listing is sent a second time after timeout.
func (s *Service) QueryHints(query *HintQuery, region string, timeout time.Duration, done func(adminapi.Hints)) {
	result, pendingCount := adminapi.Hints{Hints: []adminapi.Hint{}, UnreachableNodes: []string{}}, 1
	finish := func() {
		if pendingCount--; pendingCount == 0 || len(result.Hints) > 2*int(query.MaxListedCount) {
			result.Hints = keepEarliestHints(result.Hints, query.MaxListedCount)
		}
		if pendingCount == 0 {
			slices.Sort(result.UnreachableNodes)
			done(result)
		}
	}
	attemptCount := 2
	if query.IsRemoval {
		attemptCount = 1 // A second attempt would not count the hints that the first has removed.
	}
	for _, node := range s.listHintOwners(string(query.Shard), region) {
		if s.config.Topology.Health(node.ID).IsSilent() {
			result.UnreachableNodes = append(result.UnreachableNodes, node.Name)
			continue
		}
		pendingCount++
		peer.RetryOnTimeout(s.config.Topology, node.ID, attemptCount, func(done func([]byte, error)) {
			s.hintMethod.Call(node.ID, peer.ClassBulk, peer.Marshal(query), timeout, done)
		}, func(payload []byte, err error) {
			var reply HintReply
			if err != nil || reply.UnmarshalVT(payload) != nil {
				result.UnreachableNodes = append(result.UnreachableNodes, node.Name)
			}
			result.TotalCount += int(reply.TotalCount)
			for _, hints := range reply.Hints {
				for _, hint := range hints.decode() {
					result.Hints = append(result.Hints, describeHint(string(hints.Shard), node.Region, hint))
				}
			}
			finish()
		})
	}
	finish()
}

// listHintOwners takes an empty shardName or region for all.
func (s *Service) listHintOwners(shardName, region string) (nodes []topology.Node) {
	for _, node := range s.config.Topology.Nodes() {
		if cmp.Or(region, node.Region) == node.Region && (shardName == "" || s.findOwner(node.Region, shardName) == node.ID) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// serveHintQuery replies to a removal once it is durable.
func (s *Service) serveHintQuery(request peer.Message, reply func([]byte)) {
	var query HintQuery
	if query.UnmarshalVT(request.Payload) != nil {
		return
	}
	matches := func(hint forecast.Hint) bool { return query.Start == nil || *query.Start == hint.Start }
	result, now := &HintReply{}, s.config.Clock.Now()
	listed := btree.NewG(treeDegree, func(a, b adminapi.Hint) bool { return compareListedHints(a, b) < 0 })
	visit := func(r *record) (hintCount int) {
		hints := r.Model.ListHints(now)
		for _, hint := range hints {
			if !matches(hint) {
				continue
			}
			result.TotalCount++
			described := describeHint(r.name, "", hint)
			if listed.Len() < int(query.MaxListedCount) {
				listed.ReplaceOrInsert(described)
			} else if last, exists := listed.Max(); exists && compareListedHints(described, last) < 0 {
				listed.DeleteMax()
				listed.ReplaceOrInsert(described)
			}
		}
		return len(hints)
	}
	sendResult := func() {
		for hint := range listed.Ascend {
			result.Hints = appendHint(result.Hints, hint.Shard, forecast.Hint{Start: hint.Start.Unix(), End: hint.End.Unix(), ReadsPerHour: hint.ReadsPerHour})
		}
		reply(peer.Marshal(result))
	}
	if len(query.Shard) == 0 {
		var cursor string
		eventloop.NewTask(s.config.Loop, func() bool {
			hasMoreRecords := s.scanRecords(&cursor, visit)
			if !hasMoreRecords {
				sendResult()
			}
			return hasMoreRecords
		}).Schedule()
		return
	}
	named := s.records[string(query.Shard)]
	if named != nil {
		visit(named)
	}
	if !query.IsRemoval || named == nil {
		sendResult()
		return
	}
	named.Model.RemoveHints(matches)
	s.finishModelChange(named, 0)
	s.storeModels(sendResult)
}
