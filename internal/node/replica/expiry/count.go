package expiry

//go:generate go tool msgp -io=false -tests=false
//msgp:tuple Count

// Count is a time of day that has surely come, whatever the clocks say, if the admin's was right who set that Version of the retention.
// With no Version, it is only the sender's time of day.
type Count struct{ Version, At int64 }
