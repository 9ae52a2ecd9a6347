package forecast

import (
	"math"
	"slices"
	"testing"
	"time"
)

// monday is day 0 of every test, and history lies on negative days.
var monday = time.Date(2027, time.February, 1, 0, 0, 0, 0, time.UTC)

func toInstant(day int, hour float64) time.Time {
	return monday.AddDate(0, 0, day).Add(time.Duration(hour * float64(time.Hour)))
}

func isWeekday(day int) bool { return (day+700)%7 < 5 }

// fixture is one model in a region.
type fixture struct {
	region *Region
	model  Model
}

// importDays imports eight hours for each day from firstDay to lastDay on which getStart returns an hour of 0 or more.
func (f *fixture) importDays(firstDay, lastDay int, getStart func(day int) float64) *fixture {
	for day := firstDay; day <= lastDay; day++ {
		if hour := getStart(day); hour >= 0 {
			f.model.ImportHistory(f.region, Sample{Start: toInstant(day, hour), Duration: 8 * time.Hour, Reads: 800, Writes: 40})
		}
	}
	return f
}

func startWhen(isAttended func(day int) bool, hour float64) func(int) float64 {
	return func(day int) float64 {
		if isAttended(day) {
			return hour
		}
		return -1
	}
}

func newFixture() *fixture { return &fixture{region: &Region{}} }

// newOffice has worked from 09:00 to 17:00 on the weekdays of the four weeks before day 0.
func newOffice(region *Region) *fixture {
	return (&fixture{region: region}).importDays(-28, -1, startWhen(isWeekday, 9))
}

func (f *fixture) observeLive(day int, fromHour, toHour, gapHours float64) {
	for hour := fromHour; hour < toHour; hour += gapHours {
		f.model.ObserveLive(f.region, Sample{Start: toInstant(day, hour), Duration: time.Minute, Reads: 1})
	}
}

func (f *fixture) predict(now time.Time) *Prediction {
	prediction, _ := f.model.Predict(f.region, now)
	return &prediction
}

func (f *fixture) requirePresence(t *testing.T, now, instant time.Time, low, high float64) {
	t.Helper()
	if presence := f.predict(now).At(instant).Presence; presence < low || presence > high {
		t.Errorf("at %v, presence for %v is %.3f, expected %v to %v", now, instant, presence, low, high)
	}
}

func TestOfficeHoursRatesAndWeekend(t *testing.T) {
	office := newOffice(&Region{})
	now := toInstant(0, 0)
	office.requirePresence(t, now, toInstant(0, 7), 0, 0.02)
	office.requirePresence(t, now, toInstant(0, 8.75), 0.08, 0.4)
	office.requirePresence(t, now, toInstant(0, 12), 0.93, 1)
	office.requirePresence(t, now, toInstant(0, 18), 0, 0.05)
	if point := office.predict(now).At(toInstant(0, 12)); math.Abs(point.ReadsPerHour-100) > 12 || math.Abs(point.WritesPerHour-5) > 1 {
		t.Errorf("rates are %+v, expected about 100 reads and 5 writes per hour", point)
	}
	office.importDays(0, 4, startWhen(isWeekday, 9))
	office.requirePresence(t, toInstant(4, 20), toInstant(5, 12), 0, 0.05)
	office.requirePresence(t, toInstant(6, 20), toInstant(7, 12), 0.93, 1)
}

func TestWorkingDayAcrossMidnight(t *testing.T) {
	team := newFixture().importDays(-28, 4, startWhen(isWeekday, 20))
	team.requirePresence(t, toInstant(5, 10), toInstant(6, 2), 0, 0.3)
	team.requirePresence(t, toInstant(7, 10), toInstant(8, 2), 0.8, 1)
}

func TestCyclesOtherThanTheWorkingWeek(t *testing.T) {
	for name, getStart := range map[string]func(int) float64{
		"two days a week":    startWhen(func(day int) bool { return (day+700)%7 == 1 || (day+700)%7 == 3 }, 9),
		"four on, four off":  startWhen(func(day int) bool { return (day+800)/4%2 == 0 }, 9),
		"alternating shifts": func(day int) float64 { return startWhen(isWeekday, float64(1+(day+700)/7%2*8))(day) },
	} {
		t.Run(name, func(t *testing.T) {
			team := newFixture().importDays(-28, -1, getStart)
			for day := range 10 {
				if getStart(day) == 9 {
					team.requirePresence(t, toInstant(day, 0), toInstant(day, 13), 0.5, 1)
				} else {
					team.requirePresence(t, toInstant(day, 0), toInstant(day, 13), 0, 0.4)
				}
				team.importDays(day, day, getStart)
			}
		})
	}
}

func TestChangedHabitIsLearnedInTwoDays(t *testing.T) {
	office := newOffice(&Region{}).importDays(0, 0, startWhen(isWeekday, 5))
	office.requirePresence(t, toInstant(1, 2), toInstant(1, 6), 0.2, 0.7)
	office.importDays(1, 1, startWhen(isWeekday, 5))
	office.requirePresence(t, toInstant(2, 2), toInstant(2, 6), 0.6, 1)
}

func TestTodayCorrectsTheForecast(t *testing.T) {
	absent := newOffice(&Region{})
	absent.requirePresence(t, toInstant(0, 9.25), toInstant(0, 10), 0.7, 1)
	absent.requirePresence(t, toInstant(0, 12), toInstant(0, 12.5), 0, 0.15)

	left := newOffice(&Region{})
	left.observeLive(0, 9, 14, 0.05)
	left.requirePresence(t, toInstant(0, 14), toInstant(0, 16), 0.9, 1)
	left.requirePresence(t, toInstant(0, 15), toInstant(0, 16), 0, 0.15)

	overtime := newOffice(&Region{})
	overtime.observeLive(0, 9, 19, 0.05)
	overtime.requirePresence(t, toInstant(0, 19), toInstant(0, 19.25), 0.4, 1)
}

func TestRefreshComesWhenSilenceMatters(t *testing.T) {
	office := newOffice(&Region{})
	if _, refreshAt := office.model.Predict(office.region, toInstant(0, 1)); !refreshAt.Equal(toInstant(0, 5)) {
		t.Errorf("at night, refreshAt is %v, expected four hours later", refreshAt)
	}
	if _, refreshAt := office.model.Predict(office.region, toInstant(0, 8)); refreshAt.After(toInstant(0, 10)) {
		t.Errorf("before work, refreshAt is %v, expected 10:00 at the latest", refreshAt)
	}
}

func TestMissesReduceTrustExceptOnHolidays(t *testing.T) {
	createRegion := func(lastWorkedDay int) *Region {
		region := &Region{}
		for range 20 {
			newOffice(region).importDays(0, lastWorkedDay, startWhen(isWeekday, 9))
		}
		return region
	}
	gone := newOffice(createRegion(2))
	gone.requirePresence(t, toInstant(3, 2), toInstant(3, 12), 0.03, 0.2)
	gone.importDays(3, 3, startWhen(isWeekday, 9))
	gone.requirePresence(t, toInstant(4, 2), toInstant(4, 12), 0.8, 1)
	newOffice(createRegion(-1)).requirePresence(t, toInstant(3, 2), toInstant(3, 12), 0.93, 1)
}

func TestClockChangeIsBorrowedFromTheRegion(t *testing.T) {
	region := &Region{}
	office, nightlyJob := newOffice(region), newOffice(region)
	for range 10 {
		(&fixture{region: region}).importDays(-28, -1, startWhen(isWeekday, 6)).importDays(0, 0, startWhen(isWeekday, 5))
	}
	office.requirePresence(t, toInstant(0, 6), toInstant(0, 8.5), 0.7, 1)
	office.importDays(0, 0, startWhen(isWeekday, 8))
	office.requirePresence(t, toInstant(1, 2), toInstant(1, 16.75), 0, 0.1)
	nightlyJob.importDays(0, 0, startWhen(isWeekday, 9))
	nightlyJob.requirePresence(t, toInstant(1, 2), toInstant(1, 8.25), 0, 0.1)
}

func TestSparseLiveDemandBecomesAWorkingDay(t *testing.T) {
	team := newFixture()
	for day := range 4 {
		team.observeLive(day, 10, 17, 2)
	}
	team.requirePresence(t, toInstant(4, 2), toInstant(4, 9.5), 0.2, 1)
	team.requirePresence(t, toInstant(4, 2), toInstant(4, 13), 0.6, 1)
}

func TestNewTeamIsExpectedBackButTravellerIsNot(t *testing.T) {
	team, traveller := newFixture(), newFixture()
	team.observeLive(0, 9, 17, 0.05)
	traveller.observeLive(0, 12, 12.5, 0.05)
	team.requirePresence(t, toInstant(1, 2), toInstant(1, 12.25), 0.6, 1)
	traveller.requirePresence(t, toInstant(1, 2), toInstant(1, 12.25), 0, 0.2)
}

func TestHintIsKeptOnlyIfUsersCome(t *testing.T) {
	cancelled := newFixture()
	cancelled.model.AddHints(monday, Hint{Start: toInstant(0, 10).Unix(), End: toInstant(0, 16).Unix()})
	held := *cancelled
	cancelled.requirePresence(t, monday, toInstant(0, 9), 0, 0.01)
	cancelled.requirePresence(t, monday, toInstant(0, 9.75), 0.2, 0.6)
	cancelled.requirePresence(t, toInstant(0, 11), toInstant(0, 14), 0.7, 1)
	cancelled.requirePresence(t, toInstant(0, 12), toInstant(0, 14), 0, 0.1)
	held.observeLive(0, 11, 12, 0.1)
	held.requirePresence(t, toInstant(0, 12), toInstant(0, 15.5), 0.7, 1)
}

func TestEachOfManyHintsIsPredictedWithItsVolume(t *testing.T) {
	const dayCount = 40
	f := newFixture()
	for day := dayCount; day > 0; day-- {
		for _, rate := range []float64{1, 1000 * float64(day)} {
			f.model.AddHints(monday, Hint{Start: toInstant(day, 10).Unix(), End: toInstant(day, 11).Unix(), ReadsPerHour: rate})
		}
	}
	if hints := f.model.ListHints(monday); len(hints) != dayCount {
		t.Errorf("%d hints: expected %d", len(hints), dayCount)
	}
	for day := 1; day <= dayCount; day++ {
		prediction, _ := f.model.Predict(f.region, toInstant(day, 0))
		if share := prediction.At(toInstant(day, 10.5)).ReadsPerHour / (1000 * float64(day)); share < 0.7 || share > 0.9 {
			t.Errorf("day %d has %v of its hint's volume: expected about %v", day, share, hintPresence)
		}
	}
	if f.model.IsExpired(toInstant(dayCount, 0)) || !f.model.IsExpired(toInstant(dayCount+1, 0)) {
		t.Error("expected the model to expire after its last hint")
	}
}

func TestInlineHintsAreDecoded(t *testing.T) {
	var stored, decoded Model
	stored.state.InlineHints[2].Start, stored.state.InlineHints[2].End = toMinute(toInstant(1, 10)), toMinute(toInstant(1, 11))
	data, _ := stored.MarshalBinary()
	expected := []Hint{{Start: toInstant(1, 10).Unix(), End: toInstant(1, 11).Unix()}}
	if err := decoded.UnmarshalBinary(data); err != nil || len(data) != 473 || !slices.Equal(decoded.ListHints(monday), expected) {
		t.Errorf("%d bytes gave the hints %v and error %v: expected 473 bytes and %v", len(data), decoded.ListHints(monday), err, expected)
	}
}

func BenchmarkPredict(b *testing.B) {
	office := newOffice(&Region{})
	b.ReportAllocs()
	for b.Loop() {
		office.model.Predict(office.region, monday)
	}
}
