package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"sunkv/internal/tools/loadgen"
)

const (
	clockPath    = "/clock"
	progressPath = "/progress/"
	recordPath   = "/record/"

	recordExtension = ".record"
	maxRecordBytes  = 16 << 30
	// loadSilenceTimeout is how long the coordinator waits for the record of a load process that sends no progress.
	loadSilenceTimeout = 20 * time.Second
)

// loadProgress is what a load process sends every loadgen.ProgressInterval.
type loadProgress struct {
	// WarmUp and Measured count the requests since the replay started.
	WarmUp, Measured counters
}

type loadState struct {
	loadProgress
	lastHeard time.Time
	hasRecord bool
}

// collector is the coordinator's HTTP server. It tells load processes the time, and receives their progress and records.
type collector struct {
	reading   clockReading
	origin    time.Time
	directory string

	mutex sync.Mutex
	loads map[string]*loadState
	// previousTotal is the sum of all requests at the last call of describeProgress.
	previousTotal counters
}

// serve answers requests on listener until the returned function is called.
func (c *collector) serve(listener net.Listener) (stop func()) {
	c.loads = map[string]*loadState{}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+clockPath, func(writer http.ResponseWriter, _ *http.Request) {
		reading := c.reading
		reading.Offset = time.Since(c.origin)
		_ = json.NewEncoder(writer).Encode(reading) // The load process asks again.
	})
	mux.Handle("POST "+progressPath+"{run}/{name}", c.newUploadHandler(c.receiveProgress))
	mux.Handle("PUT "+recordPath+"{run}/{name}", c.newUploadHandler(c.receiveRecord))
	server := &http.Server{Handler: mux, ReadHeaderTimeout: adminTimeout, IdleTimeout: time.Minute}
	go func() { _ = server.Serve(listener) }() // It returns ErrServerClosed.
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		if server.Shutdown(ctx) != nil {
			server.Close()
		}
	}
}

func (c *collector) newUploadHandler(receive func(name string, body io.Reader) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		name := request.PathValue("name")
		if request.PathValue("run") != strconv.FormatInt(c.reading.RunID, 10) || strings.ContainsAny(name, `/\`) || name == coordinatorRole {
			http.Error(writer, "the path names another run, or no share", http.StatusBadRequest)
		} else if err := receive(name, http.MaxBytesReader(writer, request.Body, maxRecordBytes)); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	}
}

func (c *collector) updateLoad(name string, update func(*loadState)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.loads[name] == nil {
		c.loads[name] = &loadState{}
	}
	c.loads[name].lastHeard = time.Now()
	update(c.loads[name])
}

func (c *collector) receiveProgress(name string, body io.Reader) error {
	var progress loadProgress
	err := json.NewDecoder(io.LimitReader(body, 1<<16)).Decode(&progress)
	if err == nil {
		c.updateLoad(name, func(load *loadState) { load.loadProgress = progress })
	}
	return err
}

// receiveRecord renames a temporary file, so that an interrupted upload leaves no partial record.
func (c *collector) receiveRecord(name string, body io.Reader) error {
	file, err := os.CreateTemp(c.directory, "upload-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, body)
	if err = errors.Join(err, file.Close()); err == nil {
		err = os.Rename(file.Name(), filepath.Join(c.directory, name+recordExtension))
	}
	if err == nil {
		c.updateLoad(name, func(load *loadState) { load.hasRecord = true })
	}
	return err
}

// listPendingLoads returns the load processes that are running and have not uploaded their record.
func (c *collector) listPendingLoads() (pending []string, recordCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(c.loads)) {
		if load := c.loads[name]; load.hasRecord {
			recordCount++
		} else if time.Since(load.lastHeard) < loadSilenceTimeout {
			pending = append(pending, name)
		}
	}
	return pending, recordCount
}

// describeProgress describes the requests since its last call, and the measured ones so far.
func (c *collector) describeProgress() string {
	pending, recordCount := c.listPendingLoads()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var total, measured, recent counters
	for _, load := range c.loads {
		total.merge(&load.WarmUp)
		measured.merge(&load.Measured)
	}
	total.merge(&measured)
	recent, c.previousTotal = total.subtract(&c.previousTotal), total
	return fmt.Sprintf("loads %d  records %d  recent: %s  measured: %s", len(pending), recordCount, recent.describeRequests(), measured.describeHeadline())
}

// awaitRecords returns when each load process has uploaded its record or is silent, or after loadgen.RetryTimeout.
func (c *collector) awaitRecords(ctx context.Context, progress *loadgen.Progress) error {
	for deadline := time.Now().Add(loadgen.RetryTimeout); ; {
		if pending, recordCount := c.listPendingLoads(); len(pending) == 0 || time.Now().After(deadline) {
			progress.Printf("received %d records; still running: %v", recordCount, pending)
			return nil
		}
		if err := loadgen.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)); err != nil {
			return err
		}
	}
}
