vcl 4.1;
# A cache in front of two packagers: varnishd -a :80 -f /etc/spillway/varnish.vcl -s malloc,2g -p thread_queue_limit=100000 -p thread_pool_max=500
# Each new part wakes all viewers at once, and with the default queue of 20 Varnish would drop their connections.
# It speaks plain HTTP. Safari needs HTTP/2 for low latency, so put a TLS proxy in front that offers it, such as haproxy with "alpn h2,http/1.1".
# Change the addresses below, and give the packagers this cache's URL as --hls-url. docs/watch/hls.md explains the rules.
import directors;
import std;

probe ready { .url = "/hls/readyz"; .interval = 0.25s; .timeout = 1s; .window = 2; .threshold = 1; .initial = 1; }
backend packager1 { .host = "192.0.2.11:8080"; .probe = ready; .connect_timeout = 0.5s; }
backend packager2 { .host = "192.0.2.12:8080"; .probe = ready; .connect_timeout = 0.5s; }
# Any front doors. They check each viewer's token every 10 s.
backend door1 { .host = "192.0.2.21:8080"; .probe = ready; .connect_timeout = 0.5s; }
backend door2 { .host = "192.0.2.22:8080"; .probe = ready; .connect_timeout = 0.5s; }

sub vcl_init {
    new doors = directors.round_robin();
    doors.add_backend(door1);
    doors.add_backend(door2);
    # It stays with one packager until that fails. Each has AAC segments of its own.
    new packagers = directors.fallback(sticky = true);
    packagers.add_backend(packager1);
    packagers.add_backend(packager2);
}

# A request for a media playlist first becomes a check of its token. vcl_deliver restarts it if that passes.
sub vcl_recv {
    if (req.url !~ "^/hls/") {
        return (synth(404));
    }
    unset req.http.Cookie;
    # Without HTTPS, only Accept-Encoding shows Chromium's own player, and Varnish rewrites that. So the packager is told as by HTTPS.
    if (!req.http.Sec-Fetch-Dest && req.http.Accept-Encoding ~ "identity;q=1, \*;q=0$") {
        set req.http.Sec-Fetch-Dest = "video";
        set req.http.Sec-CH-UA-Mobile = "?0";
    }
    # The rules below know a token only in the query. Media needs none, and all viewers share its address.
    if (req.http.Authorization ~ "(?i)^Bearer +[\w.~-]+$" && req.url ~ "^[^?]*(\.m3u8|/recordings|/access)(\?|$)" && req.url !~ "[?&]token=") {
        if (req.url ~ "\?") {
            set req.url = req.url + "&";
        } else {
            set req.url = req.url + "?";
        }
        set req.url = req.url + "token=" + regsub(req.http.Authorization, "^\S+ +", "");
    }
    unset req.http.Authorization;
    if (req.restarts > 0) {
        set req.url = req.http.X-Playlist;
        set req.http.X-Checked = "yes";
    } else {
        unset req.http.X-Checked;
    }
    unset req.http.X-Playlist;
    if (req.restarts == 0 && req.url ~ "^/hls/[\w.-]+/[\w.-]+/(recorded-)?(video\d|opus|aac)\.m3u8(\?|$)") {
        set req.http.X-Playlist = req.url;
        set req.url = regsub(req.url, "^(/hls/[^/]+/[^/]+/).*", "\1access");
        if (req.http.X-Playlist ~ "[?&]token=") {
            set req.url = req.url + regsub(req.http.X-Playlist, "^.*?[?&](token=[^&]*).*", "?\1");
            if (req.http.X-Playlist ~ "[?&]max_layer=") {
                set req.url = req.url + regsub(req.http.X-Playlist, "^.*?[?&](max_layer=[^&]*).*", "&\1");
            }
        }
    }
}

# Viewers whose tokens have passed share one copy of a media playlist.
sub vcl_hash {
    if (req.http.X-Checked) {
        hash_data("checked " + regsub(req.url, "([?&]token=)[^&]*", "\1"));
        return (lookup);
    }
}

sub vcl_deliver {
    if (req.http.X-Playlist && resp.status == 204) {
        return (restart);
    }
}

# A request that is not answered soon is made again, since the probes may have given its packager up by then.
sub vcl_backend_fetch {
    set bereq.first_byte_timeout = 1.5s;
    if (bereq.retries == 3) {
        set bereq.first_byte_timeout = 10s;
    }
    if (bereq.retries == 0) {
        unset bereq.http.X-Failed;
    }
    if (bereq.http.X-Playlist) {
        set bereq.backend = doors.backend();
    } else if (bereq.http.X-Failed == "packager1" && std.healthy(packager2)) {
        set bereq.backend = packager2;
    } else if (bereq.http.X-Failed == "packager2" && std.healthy(packager1)) {
        set bereq.backend = packager1;
    } else {
        set bereq.backend = packagers.backend().resolve();
    }
    set bereq.http.X-Asked-At = std.real(time = now);
}

sub vcl_backend_response {
    set beresp.grace = 0s;
    if ((beresp.status == 404 || beresp.status >= 500) && bereq.retries < 3 && !bereq.http.X-Failed) {
        set bereq.http.X-Failed = bereq.backend;
        return (retry);
    }
    # One viewer's token has just been revoked, and the others who wait for this playlist must not get its refusal.
    if (bereq.http.X-Checked && (beresp.status == 401 || beresp.status == 403)) {
        return (abandon);
    }
    # A refusal that follows from the address is shared for a moment too, or a crowd that waits for a stream would all reach the packager.
    # Any other may be due to one viewer's headers, and goes to that viewer alone.
    if (beresp.status >= 400) {
        set beresp.ttl = 0s;
        if (beresp.status == 401 || beresp.status == 403 || beresp.status == 404 || beresp.status == 409 || beresp.status == 422 || beresp.status == 503) {
            set beresp.ttl = 0.5s;
        }
        return (deliver);
    }
    set beresp.do_gzip = beresp.http.Content-Type ~ "mpegurl";
}

sub vcl_backend_error {
    if (std.real(time = now) - std.real(bereq.http.X-Asked-At, 0) < 1.4) { # the connection has failed, and not timed out
        set bereq.http.X-Failed = bereq.backend;
    }
    if (bereq.retries < 3) {
        return (retry);
    }
    # A healthy server that drops the connection may have done so because of this very request.
    if (bereq.http.X-Failed && std.healthy(bereq.backend)) {
        return (abandon);
    }
}
