# From the root of the repository: docker build --file deploy/Dockerfile --tag tess .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --profile fastest --locked --package tess && strip --strip-debug target/fastest/tess

FROM debian:bookworm-slim
# For the commands that reach an API over TLS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/fastest/tess /usr/local/bin/tess
RUN install --directory --owner=10001 --group=10001 --mode=700 /var/lib/tess
USER 10001:10001
VOLUME /var/lib/tess
# A node's peers and clients, and a gateway's clients. The admin ports are for the operator to publish, or not.
EXPOSE 7100 7101 7200
ENTRYPOINT ["tess"]
CMD ["node", "--config", "/etc/tess/node.toml"]
