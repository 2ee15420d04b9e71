// Command goapp plays a room through the Go client of the checkout in which it is built.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"example.com/freezeframe/test/faults/app"
)

func main() {
	var parts []app.Part
	if err := json.NewDecoder(os.Stdin).Decode(&parts); err != nil {
		log.Fatal(err)
	}
	app.Play(context.Background(), nil, parts, nil, func(c app.Count) {
		if err := json.NewEncoder(os.Stdout).Encode(c); err != nil {
			log.Fatal(err)
		}
	})
}
