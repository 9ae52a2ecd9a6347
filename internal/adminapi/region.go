package adminapi

// RegionChange is the body of POST /v1/region/add and POST /v1/region/remove.
type RegionChange struct {
	Name string `json:"name"`
}

// RegionList is the reply to GET /v1/regions, and to a RegionChange.
type RegionList struct {
	Regions []Region `json:"regions"`
}

// Region describes a region that nodes may join.
type Region struct {
	Name      string `json:"name"`
	NodeCount int    `json:"node_count"`
	// ColocatedRegions are the other regions of its location.
	ColocatedRegions []string `json:"colocated_regions"`
}
