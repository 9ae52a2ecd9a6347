package admin

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"sunkv/internal/adminapi"
)

func TestImportStopsReceivingAtDiskReserve(t *testing.T) {
	const bodyBytes, headroomBytes = 10 * spoolStepBytes, 3 * spoolStepBytes
	body := bytes.NewReader(make([]byte, bodyBytes))
	endpoints := demandEndpoints{isDiskLow: func() bool { return bodyBytes-body.Len() >= headroomBytes }}
	_, err := endpoints.importHistory(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/demand", body))
	if receivedBytes := bodyBytes - body.Len(); !adminapi.HasStatus(err, http.StatusConflict) || receivedBytes != headroomBytes {
		t.Errorf("the import returned %v after %d bytes, expected a refusal after %d", err, receivedBytes, headroomBytes)
	}
}
