# Three nodes behind one port, on one machine: for a trial, since they fail together. See README.md.
name: wardround

x-wardround: &wardround
  image: wardround
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: { core: 0, nofile: 65536 }
  # Only its owner can read a kit.
  user: ${OWNER:?set it to your user id}

x-node: &node
  <<: *wardround
  command: [node, --kit, kit, --data, data]
  # It hands over and has its batches copied first.
  stop_grace_period: 30s
  # Connections are idle between a round's stages, and must not start slowly each time.
  sysctls: { net.ipv4.tcp_slow_start_after_idle: 0 }
  init: true
  restart: unless-stopped

services:
  node-1: { <<: *node, volumes: ["./run/node-1:/var/lib/wardround"] }
  node-2: { <<: *node, volumes: ["./run/node-2:/var/lib/wardround"] }
  node-3: { <<: *node, volumes: ["./run/node-3:/var/lib/wardround"] }

  # Put ./run/backup on another disk than the nodes' folders.
  backup:
    <<: *wardround
    command: [cluster, backup, backup, --follow, --kit, kit]
    volumes: ["./run/backup:/var/lib/wardround"]
    init: true
    restart: unless-stopped

  balancer:
    image: haproxy:3.2
    volumes: ["./haproxy.cfg:/usr/local/etc/haproxy/haproxy.cfg:ro"]
    environment: { LISTEN: ":8443", NODE_1: "node-1:7001", NODE_2: "node-2:7001", NODE_3: "node-3:7001" }
    ports: ["443:8443"]
    depends_on: [node-1, node-2, node-3]
    restart: unless-stopped

  cli:
    <<: *wardround
    build: { context: .., dockerfile: deploy/Dockerfile }
    profiles: [tools]
    volumes: ["./run:/var/lib/wardround"]
