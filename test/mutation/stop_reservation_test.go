package mutation

func init() {
	mutations = append(mutations, mutation{"stop_reservation_regions", "internal/control/stopreservation:TestReservationExcludesOtherRegionsUntilItsReleaseOrExpiry", "expected the error", []patch{
		{"control/stopreservation/ledger.go", " || oldest.Region != added.Region", ""},
	}})
}
