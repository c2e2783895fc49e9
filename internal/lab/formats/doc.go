// Package formats has only tests. They hold every type that is stored or sent to a record of each version, in testdata.
package formats
