package redisimport

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"os"
	"slices"
	"strings"
)

// LoadHomes returns the home region of each shard in a CSV file, or none if path is empty. Those and defaultHome must be among regions.
func LoadHomes(path, defaultHome string, regions []string) (map[string]string, error) {
	checkRegion := func(origin, region string) error {
		if !slices.Contains(regions, region) {
			return fmt.Errorf("%s: unknown region %.200q: expected one of %s", origin, region, strings.Join(regions, ", "))
		}
		return nil
	}
	if err := checkRegion("--home", defaultHome); err != nil || path == "" {
		return nil, err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("--homes: %w", err)
	}
	rows, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(content, []byte("\uFEFF")))).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("--homes %s: %w", path, err)
	} else if len(rows) == 0 || !slices.Contains(rows[0], "shard") || !slices.Contains(rows[0], "home_region") {
		return nil, fmt.Errorf("--homes %s: expected a header with the columns shard and home_region", path)
	}
	homes, shardColumn, regionColumn := make(map[string]string), slices.Index(rows[0], "shard"), slices.Index(rows[0], "home_region")
	for index, row := range rows[1:] {
		origin, shard, region := fmt.Sprintf("--homes %s, row %d", path, index+2), row[shardColumn], row[regionColumn]
		if err := checkRegion(origin, region); err != nil {
			return nil, err
		} else if earlier, found := homes[shard]; found && earlier != region {
			return nil, fmt.Errorf("%s: shard %.200q already has the home region %q", origin, shard, earlier)
		}
		homes[shard] = region
	}
	return homes, nil
}
