package client

// QueriesBusy reports whether the cluster is so far behind with this client's queries that more would
// only wait in line. A program that takes requests from others can then turn them away at no cost.
func (c *Client) QueriesBusy() bool { return c.remote.Router().Busy(c.remote.Now(), false) }

// WritesBusy is QueriesBusy for writes.
func (c *Client) WritesBusy() bool { return c.remote.Router().Busy(c.remote.Now(), true) }
