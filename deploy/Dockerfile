# From the repository's root:  docker build -f deploy/Dockerfile -t wardround .
# The image serves for nodes and for the command line. A site builds its trainer's image on top of it.

FROM rust:1.95-bookworm AS build
RUN apt-get update && apt-get install -y --no-install-recommends python3-venv
WORKDIR /source
COPY . .
RUN make wheel

FROM python:3.13-slim-bookworm
RUN --mount=from=build,source=/source/dist,target=/dist pip install --no-cache-dir /dist/*.whl \
    && useradd --uid 10001 --create-home --home-dir /var/lib/wardround wardround
USER wardround
WORKDIR /var/lib/wardround
ENTRYPOINT ["wardround"]
