// Command plot draws the share of slow reads over time as SVG, from reports of `sunkv bench --json` on one scenario.
//
//	go run ./benchmarks/plot predictive.json reactive.json > slow-reads.svg
package main

import (
	"encoding/json"
	"fmt"
	"html"
	"log"
	"math"
	"os"

	"sunkv/internal/tools/bench"
)

const (
	left, top, width, height = 60, 40, 800, 300
	// The vertical axis is logarithmic, from 100% down by decadeCount powers of ten.
	decadeCount   = 5
	pointsPerHour = 4
)

var colors = []string{"#0072b2", "#e69f00", "#d55e00", "#009e73"}

func computeY(share float64) float64 {
	return top + height*min(-math.Log10(share), decadeCount)/decadeCount
}

func drawAxes(series []bench.SeriesPoint) {
	for decade := range decadeCount + 1 {
		share := math.Pow10(-decade)
		fmt.Printf(`<path d="M%d %.1fh%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%.3g%%</text>`+"\n",
			left, computeY(share), width, left-6, computeY(share)+4, 100*share)
	}
	for index := 0; index < len(series); index += 6 * pointsPerHour {
		fmt.Printf(`<text x="%d" y="%d" text-anchor="middle">%s</text>`+"\n", left+width*index/len(series), top+height+18, series[index].Start.Format("Mon 15:04"))
	}
	fmt.Printf(`<text x="%d" y="%d" text-anchor="middle">Reads of 10 ms or more, per hour of the scenario (UTC)</text>`+"\n", left+width/2, top+height+38)
}

func drawSeries(report bench.Report, position int) {
	color := colors[position%len(colors)]
	fmt.Printf(`<text x="%d" y="22" fill="%s" font-weight="bold">%s</text><polyline fill="none" stroke="%s" stroke-width="2" points="`,
		left+130*position, color, html.EscapeString(report.Policy), color)
	for first := 0; first+pointsPerHour <= len(report.Series); first += pointsPerHour {
		var slowCount, readCount int64
		for _, point := range report.Series[first : first+pointsPerHour] {
			slowCount, readCount = slowCount+point.SlowReadCount, readCount+point.ReadCount
		}
		fmt.Printf("%d,%.1f ", left+width*(first+pointsPerHour/2)/len(report.Series), computeY(float64(slowCount)/float64(max(readCount, 1))))
	}
	fmt.Println(`"/>`)
}

func main() {
	fmt.Printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">`+"\n", left+width+20, top+height+50)
	fmt.Println(`<rect width="100%" height="100%" fill="white"/>`)
	for position, path := range os.Args[1:] {
		var report bench.Report
		content, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(content, &report)
		}
		if err != nil {
			log.Fatalf("read report %q: %v", path, err)
		}
		if position == 0 {
			drawAxes(report.Series)
		}
		drawSeries(report, position)
	}
	fmt.Println("</svg>")
}
