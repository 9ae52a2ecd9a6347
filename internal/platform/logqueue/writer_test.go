package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
)

func TestBlockedOutputKeepsTheFirstRecordsInOrder(t *testing.T) {
	const excessCount = 10
	reader, output := io.Pipe()
	writer := NewWriter(output)
	for index := range maxQueuedRecordCount + excessCount {
		fmt.Fprintln(writer, index)
	}
	if droppedCount := writer.DroppedCount(); droppedCount != excessCount {
		t.Errorf("%d records were dropped, expected %d", droppedCount, excessCount)
	}
	lines := bufio.NewScanner(reader)
	for index := range maxQueuedRecordCount {
		lines.Scan()
		if lines.Text() != fmt.Sprint(index) {
			t.Fatalf("record %d is %q", index, lines.Text())
		}
	}
}
