# From the repository's root: docker build --file deploy/helm/Dockerfile --tag rivenhall:0.2.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --locked --release --package rivenhall && strip target/release/rivenhall

# The chart's command needs a shell, and an archive needs the public certificate authorities.
FROM debian:bookworm-slim
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/rivenhall /usr/local/bin/
USER 65532:65532
ENTRYPOINT ["rivenhall"]
