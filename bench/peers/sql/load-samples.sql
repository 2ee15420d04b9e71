-- One row for each watched track of each report. Times are ms since the room opened. Loading is not timed.
-- Enums and small integers make the scan and the grouping as cheap as DuckDB can have them.
create temp table raw as from read_csv('samples-*.csv', header = false, auto_detect = false, columns = {
  track: varchar, relay: varchar, end_ms: integer, dur: smallint, packets: smallint,
  decoded: smallint, freeze_ms: integer, concealed_ms: smallint, silent_ms: smallint
});
create type track_id as enum (select distinct track from raw);
create type relay_id as enum (select distinct relay from raw);

-- Rows of one track lie together, so audio's columns are constant in video's row groups, and the reverse.
create table samples as
select track::track_id as track, relay::relay_id as relay, end_ms, (end_ms // 1000)::smallint as second, dur,
  decoded is null as audio, packets, coalesce(decoded, -1)::smallint as decoded, coalesce(freeze_ms, 0) as freeze_ms,
  (coalesce(concealed_ms, 0) + coalesce(silent_ms, 0))::smallint as invented_ms
from raw order by track, second, relay;

-- The test of internal/diagnosis/symptom, for reports that have every number. As four scans, each with a
-- filter that DuckDB pushes down, it takes half the CPU of one scan with the cases joined by "or".
create macro hiccup_ms(dur) as 120 + greatest(0, dur - 1000) // 50;
create view hit as
from samples where invented_ms > 120 and invented_ms > hiccup_ms(dur)
union all from samples where audio and packets = 0 and dur >= 900 and invented_ms <= hiccup_ms(dur)
union all from samples where freeze_ms >= 150
union all from samples where decoded = 0 and dur >= 400 and freeze_ms < 150;
checkpoint;
