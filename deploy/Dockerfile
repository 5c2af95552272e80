# From the repository's root:
#   docker build -f deploy/Dockerfile -t spillway .
#   docker run --network host --stop-timeout 30 -v spillway:/var/lib/spillway -e SPILLWAY_SECRET spillway
#   docker run --network host spillway ingest https://live.example.com
# Host networking keeps media off Docker's NAT, and lets the node see its own addresses.

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /spillway ./cmd/spillway && mkdir /state

FROM debian:12-slim
# A packager needs ffmpeg for the AAC that iPhones play, and a gateway for what most encoders send.
RUN apt-get update && apt-get install -y --no-install-recommends ca-certificates ffmpeg && rm -rf /var/lib/apt/lists/*
COPY --from=build /spillway /spillway
COPY --from=build --chown=65534:65534 /state /var/lib/spillway
# The node keeps its state under this.
ENV XDG_CONFIG_HOME=/var/lib/spillway
VOLUME /var/lib/spillway
USER 65534:65534
EXPOSE 8080/tcp 5004/udp 5004/tcp 7946/udp 7946/tcp 7947/udp 7947/tcp 1935/tcp 9000/udp
ENTRYPOINT ["/spillway"]
CMD ["node"]
