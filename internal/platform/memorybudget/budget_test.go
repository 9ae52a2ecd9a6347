package memorybudget

import (
	"runtime/debug"
	"testing"
)

func TestBudgetsLeaveAThirdOfEveryLimit(t *testing.T) {
	defer limitBytes.Store(0)
	for totalBytes := int64(MinLimitBytes); totalBytes <= 1<<40; totalBytes *= 2 {
		SetLimit(totalBytes)
		var sumBytes int64
		for budget := range Budget(len(shares)) {
			if sumBytes += int64(budget.Bytes()); budget.Bytes() < 8<<20 {
				t.Errorf("budget %d has %d of %d bytes, expected at least 8 MiB", budget, budget.Bytes(), totalBytes)
			}
		}
		if sumBytes > totalBytes/3*2 {
			t.Errorf("the budgets take %d of %d bytes, expected at most two thirds", sumBytes, totalBytes)
		}
	}
}

func TestRuntimeLimitLowersTheDetectedLimit(t *testing.T) {
	expectedBytes := DetectLimit() / 2
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(expectedBytes))
	if detectedBytes := DetectLimit(); detectedBytes != expectedBytes || detectedBytes > 1<<50 {
		t.Errorf("DetectLimit() = %d, expected half of the machine's memory, %d", detectedBytes, expectedBytes)
	}
}
