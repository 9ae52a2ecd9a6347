package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"sunkv/internal/adminapi"
	"sunkv/internal/placement/demand"
	"sunkv/internal/placement/demandcsv"
)

const (
	// maxImportedHintCount limits one import, which is held in memory.
	maxImportedHintCount = 1 << 21
	maxListedHintCount   = 10_000
	hintQueryTimeout     = 10 * time.Second
)

// importHints stores no hint unless all are valid, and their owners have capacity for them.
func (e demandEndpoints) importHints(request *http.Request) (any, error) {
	var hints []demandcsv.Hint
	report := newImportReport(e.clock.Now())
	for hint, err := range demandcsv.ReadHintsWith(http.MaxBytesReader(nil, request.Body, maxImportBytes), e.createConstraints(report)) {
		if err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "nothing was imported: %v", err)
		}
		if len(hints) == maxImportedHintCount {
			return nil, adminapi.Errorf(http.StatusRequestEntityTooLarge, "nothing was imported: expected at most %d hints in one file", maxImportedHintCount)
		}
		hint.Shard = strings.Clone(hint.Shard)
		hints = append(hints, hint)
	}
	parts, err := demand.GroupHints(hints, report.pastLimit)
	if err != nil {
		return nil, adminapi.Errorf(http.StatusConflict, "nothing was imported: %v", err)
	}
	if total, err := e.distributeHints(request.Context(), parts, true); err != nil {
		return nil, adminapi.Errorf(http.StatusServiceUnavailable, "nothing was imported: %v", err)
	} else if total.RefusedCount > 0 {
		return nil, adminapi.Errorf(http.StatusConflict, "nothing was imported: %s", total.Refusal)
	}
	total, err := e.distributeHints(request.Context(), parts, false)
	if err := convertImportResult(total, len(hints), err); err != nil {
		return nil, err
	}
	report.result.RowCount -= report.result.PastRows.Count
	return e.completeReport(request.Context(), report), nil
}

func (e demandEndpoints) distributeHints(ctx context.Context, parts [][]demandcsv.Hint, isDryRun bool) (total demand.ImportResult, err error) {
	for _, hints := range parts {
		part := demand.NewImport(e.clock.Topology)
		part.IsDryRun = isDryRun
		for _, hint := range hints {
			part.AddHint(hint)
		}
		if err = e.distributeImport(ctx, part, &total); err != nil {
			break
		}
	}
	return total, err
}

// queryHints lists hints, or removes them if the method is DELETE.
func (e demandEndpoints) queryHints(request *http.Request) (any, error) {
	parameters, regions := request.URL.Query(), e.clock.Topology.Regions()
	query := &demand.HintQuery{Shard: []byte(parameters.Get("name")), IsRemoval: request.Method == http.MethodDelete, MaxListedCount: maxListedHintCount}
	if len(query.Shard) == 0 && (query.IsRemoval || parameters.Has("name")) {
		return nil, adminapi.Errorf(http.StatusBadRequest, "the parameter name is missing: expected a shard name")
	}
	region := parameters.Get("region")
	if parameters.Has("region") && !slices.Contains(regions, region) {
		return nil, adminapi.Errorf(http.StatusBadRequest, "unknown region %q: expected one of %s", region, strings.Join(regions, ", "))
	}
	if parameters.Has("start") {
		start, err := time.Parse(time.RFC3339, parameters.Get("start"))
		if err != nil {
			return nil, adminapi.Errorf(http.StatusBadRequest, "the parameter start is %q: expected an RFC 3339 time", parameters.Get("start"))
		}
		query.Start = new(start.Unix())
	}
	result, err := Await(request.Context(), e.server, func(done func(adminapi.Hints, error)) {
		e.service.QueryHints(query, region, hintQueryTimeout, func(result adminapi.Hints) { done(result, nil) })
	})
	switch {
	case err != nil || !query.IsRemoval:
	case len(result.UnreachableNodes) > 0:
		err = adminapi.Errorf(http.StatusServiceUnavailable, "removed %d hints, but others may remain on %s, which did not answer",
			result.TotalCount, strings.Join(result.UnreachableNodes, ", "))
	case result.TotalCount == 0:
		err = adminapi.Errorf(http.StatusNotFound, "shard %q has no such pending hint", query.Shard)
	}
	return result, err
}
