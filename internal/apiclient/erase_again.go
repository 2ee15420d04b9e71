package apiclient

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
)

// EraseAgain repeats an erasure that was made at a time, and spares what came after it.
// With no participant it is of the room, and with no room it is of the name in every room.
func (c *Client) EraseAgain(ctx context.Context, room, participant string, at int64) error {
	path := RoomPath(room)
	if room == "" {
		path = "/v1/people/" + segment(participant) + "/name"
	} else if participant != "" {
		path += "/participants/" + segment(participant) + "/name"
	}
	_, err := c.Operate(ctx, http.MethodDelete, path+"?repeats="+strconv.FormatInt(at, 10), nil)
	return err
}

// EraseHashed is EraseAgain for an erasure that found nothing, by the hashes in its audit entry.
func (c *Client) EraseHashed(ctx context.Context, roomHash, participantHash string, at int64) error {
	query := url.Values{"room_hash": {roomHash}, "participant_hash": {participantHash}, "repeats": {strconv.FormatInt(at, 10)}}
	_, err := c.Operate(ctx, http.MethodDelete, "/v1/hashed?"+query.Encode(), nil)
	return err
}

// EraseRoomSince is EraseRoom for a caller that may try more than once. It spares a room that has begun since a time of the cluster's.
func (c *Client) EraseRoomSince(ctx context.Context, room string, since int64) error {
	_, err := c.Operate(ctx, http.MethodDelete, RoomPath(room)+"?since="+strconv.FormatInt(since, 10), nil)
	return err
}
