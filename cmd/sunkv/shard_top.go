package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"sunkv/internal/adminapi"
)

// topShard is a row of shard list --top.
type topShard struct {
	Region string `json:"region"`
	adminapi.RankedShard
}

var shardRankings = map[string]struct {
	heading       string
	selectEntries func(adminapi.Rankings) []adminapi.RankedShard
}{
	"slow-reads": {"SLOW READS\tCAUSE", func(r adminapi.Rankings) []adminapi.RankedShard { return r.SlowReads }},
	"writes":     {"WRITES\t", func(r adminapi.Rankings) []adminapi.RankedShard { return r.Writes }},
	"size":       {"BYTES\t", func(r adminapi.Rankings) []adminapi.RankedShard { return r.Sizes }},
}

func printTopShards(command *cobra.Command, client *adminapi.Client, rankingName string, isJSON bool) error {
	ranking, ok := shardRankings[rankingName]
	if !ok {
		return fmt.Errorf("--top is %q: expected slow-reads, writes or size", rankingName)
	}
	var overview adminapi.Overview
	if err := client.Get(command.Context(), "/v1/overview", &overview); err != nil {
		return err
	}
	var rows []topShard
	for _, region := range overview.Regions {
		if region.AnswerCount < region.NodeCount {
			fmt.Fprintf(command.ErrOrStderr(), "partial result: %d of %d nodes in %s answered\n", region.AnswerCount, region.NodeCount, region.Name)
		}
		for _, entry := range ranking.selectEntries(region.Rankings) {
			rows = append(rows, topShard{region.Name, entry})
		}
	}
	slices.SortStableFunc(rows, func(a, b topShard) int { return cmp.Compare(b.Value, a.Value) })
	if isJSON {
		for _, row := range rows {
			if err := json.NewEncoder(command.OutOrStdout()).Encode(row); err != nil {
				return err
			}
		}
		return nil
	}
	table := newTable(command.OutOrStdout())
	fmt.Fprintln(table, "SHARD\tREGION\t"+ranking.heading)
	for _, row := range rows {
		fmt.Fprintf(table, "%q\t%s\t%d\t%s\n", row.Shard, row.Region, row.Value, row.Cause)
	}
	return table.Flush()
}
