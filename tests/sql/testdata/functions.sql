-- What the gateway has and PostgreSQL lacks, written as the manual describes it.

create function time_bucket(width interval, t timestamp, origin timestamp) returns timestamp language sql immutable strict as $$
  select case when date_trunc('month', width) = '0' then date_bin(width, t, origin)
    else (select max(origin + n * width) from generate_series(near - 2, near + 2) n where origin + n * width <= t) end
  from (select (extract(epoch from t - origin) / 2629746 / greatest(extract(month from width), 1))::int as near) guess $$;
create function default_origin(width interval) returns timestamp language sql immutable as $$
  select case when date_trunc('month', width) = '0' then timestamp '2000-01-03' else '2000-01-01' end $$;
create function time_bucket(width interval, t timestamptz, zone text, origin timestamptz) returns timestamptz language sql immutable as $$
  select time_bucket(width, t at time zone zone, origin at time zone zone) at time zone zone $$;
create function time_bucket(width interval, t timestamptz, zone text) returns timestamptz language sql immutable as $$
  select time_bucket(width, t at time zone zone, default_origin(width)) at time zone zone $$;
create function time_bucket(width interval, t timestamptz, origin timestamptz) returns timestamptz language sql immutable as $$
  select time_bucket(width, t, 'UTC', origin) $$;
create function time_bucket(width interval, t timestamptz) returns timestamptz language sql immutable as $$
  select time_bucket(width, t, text 'UTC') $$;

do $$ declare pair text[]; pick text[]; state text; begin
  foreach pair slice 1 in array '{{float8,timestamptz},{timestamptz,float8},{text,float8}}'::text[] loop
    state := pair[1] || '_by_' || pair[2];
    execute format('create type %s as (x %s, y %s)', state, pair[1], pair[2]);
    execute format('create function picked(s %s) returns %s language sql immutable as ''select s.x''', state, pair[1]);
    foreach pick slice 1 in array '{{first,<},{arg_min,<},{last,>},{arg_max,>}}'::text[] loop
      execute format('create function %1$s_step(s %3$s, x %4$s, y %5$s) returns %3$s language sql immutable as
        ''select case when x is not null and y is not null and (s.y is null or y %2$s s.y or y = s.y and x < s.x) then row(x, y)::%3$s else s end''',
        pick[1], pick[2], state, pair[1], pair[2]);
      execute format('create aggregate %1$s(%3$s, %4$s) (sfunc = %1$s_step, stype = %2$s, finalfunc = picked)', pick[1], state, pair[1], pair[2]);
    end loop;
  end loop;
end $$;

-- The periods of meters.csv.
create table meters (meter, feeder, valid_from, valid_to, phase, transformer) as values
  ('7', null, timestamptz '1600-01-01 00:00Z', timestamptz '2025-11-02 04:00Z', 'A', 'T1'), ('7', null, '2025-11-02 04:00Z', '3000-01-01 00:00Z', 'A', 'T2'),
  ('007', null, '1600-01-01 00:00Z', '3000-01-01 00:00Z', 'B', 'T1'), ('100', null, '1600-01-01 00:00Z', '3000-01-01 00:00Z', null, 'T2'),
  ('8812', null, '1600-01-01 00:00Z', '3000-01-01 00:00Z', 'C', 'T1'), ('a', null, '2025-12-31 22:00Z', '3000-01-01 00:00Z', 'A', 'T3'),
  ('moved', null, '1600-01-01 00:00Z', '3000-01-01 00:00Z', 'B', 'T2'), ('unread', null, '1600-01-01 00:00Z', '3000-01-01 00:00Z', 'B', 'T3');
