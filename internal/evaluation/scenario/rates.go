package scenario

// maxRate keeps the costs of a node within range, in its unit.
const maxRate = 1e9

// rateColumns are the optional columns of nodes.csv that hold [Rates], in the order of listFields.
var rateColumns = []string{"radio_mbit_s", "read_mb_s", "parity_mb_s", "write_mb_s", "coding_mb_s"}

// Rates limit a node in the simulator. Zero is unlimited.
type Rates struct {
	// RadioMbitPerSecond is shared by all contacts of the node.
	RadioMbitPerSecond float64
	// The payload that the node sends, a station's parity, and the payload that it receives share one disk, which
	// serves each alone at these megabytes a second. Without a rate of its own, parity has that of reading.
	ReadMBPerSecond, ParityMBPerSecond, WriteMBPerSecond float64
	// CodingMBPerSecond is the payload that a station accepts, or that the base verifies and delivers.
	CodingMBPerSecond float64
}

func (r *Rates) listFields() []*float64 {
	return []*float64{&r.RadioMbitPerSecond, &r.ReadMBPerSecond, &r.ParityMBPerSecond, &r.WriteMBPerSecond, &r.CodingMBPerSecond}
}

func (r *row) getRates() (rates Rates) {
	for index, field := range rates.listFields() {
		column := rateColumns[index]
		if *field = r.getOptionalNumber(column, 0, maxRate, 0); *field == 0 && r.getText(column) != "" {
			r.setError("%s is 0, expected a rate above 0 or an empty cell", column)
		}
	}
	return rates
}

func (r Rates) formatCells() (cells []string) {
	for _, field := range r.listFields() {
		cells = append(cells, formatOptionalNumber(*field))
	}
	return cells
}

func (r *Rates) multiply(factor float64) {
	for _, field := range r.listFields() {
		*field *= factor
	}
}
