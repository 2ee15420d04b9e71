// Package runtimetune adapts the Go runtime to a server's load. None of it changes an answer.
package runtimetune
