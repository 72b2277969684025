openapi: 3.1.0
info:
  title: wardround
  version: "1"
  license: {name: Apache-2.0, identifier: Apache-2.0}
  description: |
    A coordinator node's main port: HTTP/1.1 over mutual TLS. Any replica answers any request. An aggregator
    answers 503 to offers, uploads, operators' acts and whatever it would have to refuse. Present a kit's
    `certificate.pem` and `identity.key`. A node's certificate names no host: it carries a membership, which the caller
    checks against the alliance's root key. The only key exchange is X25519MLKEM768, which takes OpenSSL 3.5 or its like.

    `x-roles` lists who may use a route. Anyone else is refused as `forbidden`, or without a membership as
    `unknown_credential`. A path or method that is not listed here is refused as `malformed`. A caller may name the
    protocols that it speaks in a `wardround-protocol` header, as `6` or `6-8`. It gets 503 from a node that speaks none.

    A site or a reader that a study's charter does not name is refused as `not_in_study`, as it is for an unknown name. While several of the caller's
    studies are unfinished, a request for a model, a version or archiving must name its `study`, or it gets 422.

    A model may take minutes to cross a slow link. A caller that sends a `wardround-heartbeats` header may then get 202 from
    `/v1/study`, `/v1/operate`, `/v1/archive`, `/v1/backup` and `/v1/model`. That body has a line feed about once a second while
    the transfer moves, then the real status in three digits, and then the real body. Any other caller just waits.

    Binary bodies are in the canonical encoding of protocol.md, and are named here by their types in
    `crates/core/protocol`. Times are milliseconds since 1970.
servers:
  - url: https://one.example.org:7001
security:
  - kit: []
tags:
  - {name: read, description: 'One node''s view, which may be stale and is never withdrawn.'}
  - {name: site, description: A site's part in a round. Each request is safe to repeat.}
  - {name: operate, description: 'Credentials, and an operator''s acts.'}
  - {name: peer, description: Between nodes. These may change with any release.}

paths:
  /v1/status:
    get:
      summary: How far the study has got
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
        - {name: current, in: query, description: "Whether the answer must show all that was committed before the request. That needs a majority of the replicas.", schema: {type: boolean}, example: true}
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/studies:
    get:
      summary: The status of each study that the caller belongs to, in the order of their starts
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      parameters:
        - {name: current, in: query, description: "Whether the answer must show all that was committed before the request. That needs a majority of the replicas.", schema: {type: boolean}, example: true}
      responses:
        "200":
          description: The statuses.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Status"}}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/versions:
    get:
      summary: Every saved version of a study, oldest first
      tags: [read]
      x-roles: [site, lead, reader, operator]
      parameters:
        - {name: study, in: query, description: "Needed while several of the caller's studies are unfinished.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
        - {name: number, in: query, description: "Lists only this version.", schema: {$ref: "#/components/schemas/Count"}, example: 1}
      responses:
        "200":
          description: The versions.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/ListedVersion"}}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/health:
    get:
      summary: The answering node's own condition
      tags: [read]
      x-roles: [auditor, operator]
      responses:
        "200":
          description: Its health.
          content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/nodes:
    get:
      summary: Who the nodes are, and the addresses that operators have given
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      responses:
        "200":
          description: Even from a node that is starting or was removed, and for an expired certificate.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterConfig"}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/recovery:
    get:
      summary: Which replicas this node must hear after a restart, before it takes part again
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      responses:
        "200":
          description: Even from a node that is starting. `wardround status` asks every node when there is no leader.
          content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/found:
    post:
      summary: Let nodes whose data folders are all empty found a cluster
      tags: [operate]
      x-roles: [operator]
      responses:
        "200":
          description: A cluster has formed, now or earlier. Until then the answer is 503, so repeat the request. A node keeps the order only until it stops.
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/cluster:
    get:
      summary: Whether each node is ready, and its free space
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      responses:
        "200":
          description: The node asks each other node afresh.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterStatus"}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/round:
    get:
      summary: Who has got how far in the round under way
      tags: [read]
      x-roles: [auditor, operator]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
      responses:
        "200":
          description: Null between rounds.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Progress"}, {type: "null"}]}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/sites:
    get:
      summary: Every site that was ever enrolled, or only the members of a study that is named
      tags: [read]
      x-roles: [auditor, operator]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
      responses:
        "200":
          description: By name.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/SiteStatus"}}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/version:
    get:
      summary: A saved version; without a number, the newest
      tags: [read]
      x-roles: [site, lead, reader, operator]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
        - {name: number, in: query, schema: {$ref: "#/components/schemas/Count"}, example: 1}
      responses:
        "200":
          description: Null if it is not saved yet. A number that a restore from a backup has skipped is rejected.
          content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Version"}, {type: "null"}]}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/model:
    get:
      summary: A saved version's bytes, which need a majority of the replicas
      tags: [read]
      x-roles: [site, lead, reader, operator]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
        - {name: version, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 1}
        - {name: offset, in: query, schema: {$ref: "#/components/schemas/Count"}, example: 0}
        - {name: compact, in: query, schema: {type: boolean}, example: false}
      responses:
        "200":
          description: A safetensors file from `offset` on, or with `compact` the step from the version before.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/audit:
    get:
      summary: The audit log
      tags: [read]
      x-roles: [site, lead, auditor, operator]
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Count"}, example: 0}
        - {name: unsigned, in: query, schema: {type: boolean}, example: false}
      responses:
        "200":
          description: JSON lines, as in audit.md. Unless `unsigned`, the last is a checkpoint. A site gets only the hashes of the lines about other studies. A node that is cut off from the majority gives nobody its log.
          content: {application/jsonl: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/audit/consistency:
    get:
      summary: Proof that the audit log has only grown
      tags: [read]
      x-roles: [site, lead, auditor, operator]
      parameters:
        - {name: old_size, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 1}
        - {name: new_size, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}, example: 3}
      responses:
        "200":
          description: As in RFC 6962.
          content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Hash"}}}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/poll:
    post:
      summary: Wait for site events of the round
      tags: [site]
      x-roles: [site]
      parameters:
        - name: wardround-padding
          in: header
          description: Up to 1,500 bytes that the answer repeats. With them a site notices a path that drops large packets.
          schema: {type: string}
      requestBody: {description: "A `Poll`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: "A zero byte for each heartbeat, and then a byte 1 and the `SiteEvents`. A reply that ends before those counts as a 503."
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/message:
    post:
      summary: Send anything but an upload
      tags: [site]
      x-roles: [site]
      parameters:
        - {name: signature, in: query, description: "For a withdrawal, the site's signature over it.", schema: {type: string}}
      requestBody: {description: "A `SiteMessage`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Empty. The log has it, or it came too late to matter.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/offer:
    post:
      summary: Offer a masked update
      tags: [site]
      x-roles: [site]
      parameters:
        - {name: proving, in: query, description: "Whether the site is still making its proof. A node that is short of memory takes proven uploads first.", schema: {type: boolean}}
        - {name: link_ms, in: query, description: "How long the site's link needs for the upload. A slow one may begin before its team is ready.", schema: {$ref: "#/components/schemas/Count"}}
      requestBody: {description: "A `Signed<Upload>`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: An `Offer`.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/upload:
    put:
      summary: Send the update just offered to this node
      tags: [site]
      x-roles: [site]
      parameters:
        - {name: study, in: query, required: true, description: "The digest of its charter.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: round, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: offset, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: context, in: query, description: "With `hash` and `signature`, the rest of the signed upload. They take the place of an offer, and the answer `Wait` asks for one.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: hash, in: query, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, schema: {type: string}}
      requestBody: {description: "Its words and then its trailer, from `offset` on. The body may end early only at the end of the words.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: An `Offer`. It has the receipt once the log has accepted the upload, or the offset of the trailer if the body ended with the words, or `Parked` if the upload waits for those of its team.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/agent-report:
    post:
      summary: Say why the agent cannot work for some studies, in words from a fixed list
      tags: [site]
      x-roles: [site]
      requestBody: {description: An `AgentReport`., content: {application/octet-stream: {}}}
      responses:
        "200":
          description: It is noted.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/speed-test:
    post:
      summary: Time a body, so that a site learns the speed of its own uplink
      tags: [site]
      x-roles: [site]
      requestBody: {description: "Any bytes, up to 8 MiB. They are discarded.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: A `SpeedTest`.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/renew:
    post:
      summary: Renew the caller's certificate, even an expired one; nodes renew their own
      tags: [operate]
      x-roles: [site, lead, reader, auditor, operator]
      responses:
        "200":
          description: A `Certificate`.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/charters:
    get:
      summary: The charters and revisions of each study that the caller belongs to, or that a proposed revision adds it to
      tags: [read]
      x-roles: [site, lead, reader, auditor, operator, node]
      responses:
        "200":
          description: One entry for each study.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  properties:
                    history: {description: "The first charter, and each revision that has taken effect.", type: array, items: {type: object}}
                    proposed: {type: [object, "null"]}
                    mark: {type: object}
                    finished: {type: boolean}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/origin:
    get:
      summary: What an operator's signed order must name, so that it holds in no other cluster and after no restore
      tags: [operate]
      x-roles: [lead, operator]
      responses:
        "200":
          description: A root hash of the audit log, or null until the cluster has formed.
          content: {application/json: {schema: {type: [string, "null"]}}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/operate:
    post:
      summary: Steer a study, change the roster or the nodes, or rotate the cluster key; acts with one id take effect once
      tags: [operate]
      x-roles: [lead, operator]
      parameters:
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: origin, in: query, description: "From `/v1/origin`, unless that is null.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, description: "The operator's, over the `Order` of this origin, id and act.", schema: {type: string}}
      requestBody: {description: "An `Operation`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Empty. It is in the audit log.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/study:
    post:
      summary: Start a study
      tags: [operate]
      x-roles: [lead, operator]
      parameters:
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: origin, in: query, description: "From `/v1/origin`, unless that is null.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, description: "The operator's, over the `Order` of this origin, id and act.", schema: {type: string}}
      requestBody: {description: "A `NewStudy`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: A majority has its first model.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/code:
    get:
      summary: The archive of a study's signed code
      tags: [operate]
      x-roles: [site, lead, reader, auditor, operator, node]
      parameters:
        - {name: digest, in: query, required: true, description: "The `code` in a charter of one of the caller's studies.", schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: A tar file, whose BLAKE3 is that digest.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      summary: Keep the code that a charter names, before that charter starts or revises a study
      tags: [operate]
      x-roles: [lead, operator]
      requestBody: {description: "A `NewStudy`, with the archive in place of the model.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: A majority has it.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/archive:
    post:
      summary: Move some of the versions before this one to the archive
      tags: [operate]
      x-roles: [operator]
      parameters:
        - {name: study, in: query, description: "By default the caller's study that was started last, an unfinished one if there is any.", schema: {$ref: "#/components/schemas/Name"}, example: sepsis}
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: origin, in: query, description: "From `/v1/origin`, unless that is null.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, description: "The operator's, over the `Order` of this origin, id and act.", schema: {type: string}}
      requestBody: {description: A version's number., content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The version that archiving has reached. Ask again until it is far enough.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "422": {$ref: "#/components/responses/Rejected"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /v1/backup:
    post:
      summary: Begin a backup, and say so in the audit log
      tags: [operate]
      x-roles: [operator]
      parameters:
        - {name: id, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - {name: origin, in: query, description: "From `/v1/origin`, unless that is null.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: signature, in: query, description: "The operator's, over the `Order` of this origin, id and act.", schema: {type: string}}
      responses:
        "200":
          description: The ledger without its secrets, and then the studies' optimizer states in the order of their hashes. Each follows its length, in 8 little-endian bytes.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/archived:
    get:
      summary: Whether this node finds a file in both stores of its archive
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: That it does, or why not.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/addresses:
    get:
      summary: Where this node reaches each of its peers, for a node that is starting and lacks an address
      tags: [peer]
      x-roles: [node]
      responses:
        "200":
          description: A URL for each node's id.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/rotation:
    get:
      summary: The newest rotation of the cluster key that has a copy for the calling node, whose certificate may be old
      tags: [peer]
      x-roles: [node]
      responses:
        "200":
          description: A signed `Rotation`, or none.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/raft:
    post:
      summary: A message of the replicated log
      tags: [peer]
      x-roles: [node]
      requestBody: {description: "The message.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Its answer.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/echo:
    get:
      summary: Sends 16 MiB of zeros, by which a replica times its link
      tags: [peer]
      x-roles: [node]
      responses:
        "200":
          description: The zeros.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      summary: Sends up to 16 kB back, to show that new connections and full packets get through
      tags: [peer]
      x-roles: [node]
      requestBody:
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The same bytes.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/report:
    post:
      summary: Which sites the node sees, which batches and whole uploads it has, and how promptly it works
      tags: [peer]
      x-roles: [node]
      requestBody:
        description: The caller's `Condition`.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: A `Report`.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/barrier:
    get:
      summary: Wait until the node has applied all that is committed
      tags: [peer]
      x-roles: [node]
      responses:
        "200":
          description: Empty.
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/audit:
    get:
      summary: A page of the audit log
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: from, in: query, schema: {$ref: "#/components/schemas/Count"}, example: 0}
      responses:
        "200":
          description: Its lines.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/files:
    get:
      summary: The files on the node's disk
      tags: [peer]
      x-roles: [node]
      responses:
        "200":
          description: Their hashes.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/file:
    get:
      summary: The hashes of the chunks of a model or an optimizer state
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: A shipment, which is the file's length and those hashes, and then some chunks. Only a small file's are all here.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      summary: Some chunks of a model or an optimizer state
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      requestBody: {description: "A `ChunkSet`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: A shipment of those that the node can read.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      summary: Have the node keep a file on disk
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: hash, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: study, in: query, required: true, description: "The digest of its charter.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: round, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      requestBody: {description: "A shipment of some of its chunks.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The `BootId` that promises to, or else the `ChunkSet` that the node still lacks.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/shares:
    get:
      summary: A file of encrypted shares
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: Its bytes.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      summary: Have the node keep a file of encrypted shares on disk until its round ends
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: hash, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: study, in: query, required: true, description: "The digest of its charter.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: round, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      requestBody: {description: "Its bytes.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The `BootId` that promises to.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/head_start:
    put:
      summary: Have the node hold the start of a first model, which a later shipment of that file then need not bring
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: len, in: query, required: true, description: "The length of the whole file.", schema: {$ref: "#/components/schemas/Count"}}
      requestBody: {description: "Its first bytes.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The node holds them for a short while, and promises nothing.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/batch:
    get:
      summary: A range of a batch's bytes, which are its sum of masked words and then each upload's commitments
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: id, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: start, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: end, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: Those bytes.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    post:
      summary: Have the node add up some rows of those of the named batches that it has
      tags: [peer]
      x-roles: [node]
      requestBody: {description: "A `WantedSum`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: The words of a sum, which is still masked, and then the set of the batches in it.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/relay:
    get:
      summary: One row of an aggregator's sum, and that row of each upload in it
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: words, in: query, required: true, description: "The hash of the sum's words.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: row, in: query, required: true, description: "The row's index.", schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: A Bao slice of the sum, and then one of each upload in the order of the sites' names.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      summary: Hand a replica an aggregator's sum of uploads
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: study, in: query, required: true, description: "The digest of its charter.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: round, in: query, required: true, description: "The round's number.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: head_bytes, in: query, required: true, description: "The length of the head.", schema: {$ref: "#/components/schemas/Count"}}
      requestBody:
        description: A `SumHead` with each site's signed upload, trailer, marks and metrics, and then the sum's words.
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: The log has judged the uploads, or would no longer take them all.
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/copy:
    get:
      summary: The chunks that the node has of a batch, or of an upload that is under way
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: key, in: query, required: true, description: "The batch's id, or the upload's key.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: first, in: query, required: true, description: "The number of the first chunk that is wanted.", schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: The length of the whole in 8 bytes, and then each chunk after its hash.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
    put:
      summary: Have the node add chunks to its copy of a sum or an upload
      description: It answers 404 if a chunk is damaged, if it had other bytes, or if it has no room for an upload.
      tags: [peer]
      x-roles: [node]
      parameters:
        - {name: study, in: query, required: true, description: "The digest of its charter.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: round, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: key, in: query, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: len, in: query, required: true, description: "The length of the whole.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: first, in: query, required: true, description: "The number of the first chunk that follows.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: end, in: query, required: true, description: "The number after the last.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: hash, in: query, description: "The hash of the whole, once the sender has all of it.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: is_for_a_batch, in: query, required: true, description: "Whether to sync the copy as it grows.", schema: {type: boolean}}
        - {name: batch, in: query, description: "The batch as which to keep the copy once it is whole.", schema: {$ref: "#/components/schemas/Hash"}}
        - {name: maker_nonce, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: serial, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      requestBody: {description: "Each chunk after its hash.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: A `Copied`, with the number of chunks that it has, and the `BootId` that promises to keep the batch.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "404": {$ref: "#/components/responses/Missing"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/unmask_range:
    post:
      summary: Have the node add up some rows of the sealed batches, unmask them and check them against their commitments
      tags: [peer]
      x-roles: [node]
      requestBody: {description: "A `Part`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Heartbeats, and then a frame with a `RangeOutcome`, which has the figures of those rows, or names one that fails its check.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/slices:
    post:
      summary: Get the step and the optimizer's state that follow from a part of a sum
      tags: [peer]
      x-roles: [node]
      requestBody: {description: "A `WantedSlices`.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Three frames for each slice, with heartbeats between them.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
  /peer/make_version:
    post:
      summary: Have the replica make the next version, and put it on its disk
      tags: [peer]
      x-roles: [node]
      requestBody: {description: "An `Order` to make a version.", content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Heartbeats, and then a frame with a `Made`, which has the hashes of the files.
          content: {application/octet-stream: {}}
        "403": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}

components:
  securitySchemes:
    kit: {type: mutualTLS}

  responses:
    Refused:
      description: A verdict on the caller, which is in the audit log by now.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Verdict"}}}
    Missing:
      description: This node does not have it.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Rejected:
      description: The request makes no sense as it is.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: No verdict. It may or may not have taken effect, so make it again, at any node.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  # The test reads each object as closed, with all its properties required.
  schemas:
    Count: {type: integer, minimum: 0}
    MaybeCount: {type: [integer, "null"], minimum: 0}
    Time: {type: integer, description: Milliseconds since 1970.}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    Name: {type: string, maxLength: 64}
    Names: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Stage: {enum: [keys, deal, upload, confirm, reports, unmask, ended]}
    Refusal:
      enum:
        - unknown_credential
        - certificate_expired
        - membership_ended
        - revoked
        - not_enrolled
        - forbidden
        - wrong_sender
        - bad_signature
        - malformed
        - not_invited
        - not_in_cohort
        - wrong_round
        - late
        - wrong_context
        - duplicate
        - withdrawn
        - left_out
        - wrong_size
        - hash_mismatch
        - too_slow
        - convicted
        - not_in_study
        - false_proof
        - revoked_in_kit
    Problem:
      type: object
      properties:
        detail: {type: string}
    Verdict:
      description: The refusal's audit line is `seq`.
      type: object
      properties:
        detail: {type: string}
        reason: {$ref: "#/components/schemas/Refusal"}
        seq: {$ref: "#/components/schemas/Count"}
    Version:
      description: The hash is the BLAKE3 of the file.
      type: object
      properties:
        number: {$ref: "#/components/schemas/Count"}
        hash: {$ref: "#/components/schemas/Hash"}
        bytes: {$ref: "#/components/schemas/Count"}
    ListedVersion:
      type: object
      properties:
        version: {$ref: "#/components/schemas/Count"}
        hash: {$ref: "#/components/schemas/Hash"}
        bytes: {$ref: "#/components/schemas/Count"}
        archived: {type: boolean}
        deleted: {type: boolean}
        spoiled_since:
          description: Set if the version has an update for which an earlier release convicted its sender. It is the earliest version on its way that has one.
          oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]
    Status:
      description: Unless `in_touch`, all of it may be old. The study ends with version `rounds`.
      type: object
      properties:
        study: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
        studies: {description: "Every study that has been started and that the caller belongs to", type: array, items: {$ref: "#/components/schemas/Name"}}
        turn: {description: "The study's place in the order of starts. One that goes on after its end counts as started again", type: integer}
        unfinished: {description: "Those of them that have not finished", type: array, items: {$ref: "#/components/schemas/Name"}}
        charter: {description: "The digest of the study's charter", oneOf: [{$ref: "#/components/schemas/Hash"}, {type: "null"}]}
        version: {$ref: "#/components/schemas/Count"}
        rounds: {$ref: "#/components/schemas/Count"}
        round: {$ref: "#/components/schemas/Count"}
        stage: {$ref: "#/components/schemas/Stage"}
        invited: {$ref: "#/components/schemas/Count"}
        accepted: {$ref: "#/components/schemas/Count"}
        quorum: {$ref: "#/components/schemas/Count"}
        least_cell: {$ref: "#/components/schemas/MaybeCount"}
        max_samples: {$ref: "#/components/schemas/MaybeCount"}
        limits: {oneOf: [{$ref: "#/components/schemas/UpdateLimits"}, {type: "null"}]}
        privacy: {oneOf: [{$ref: "#/components/schemas/PrivacySpent"}, {type: "null"}]}
        finished: {type: boolean}
        paused: {type: boolean}
        aborts: {oneOf: [{$ref: "#/components/schemas/Aborts"}, {type: "null"}]}
        coverage: {oneOf: [{$ref: "#/components/schemas/Coverage"}, {type: "null"}]}
        failing_sites:
          description: The sites that are failing now. A site is told only of itself.
          type: array
          items: {type: object, properties: {site: {$ref: "#/components/schemas/Name"}, failure: {$ref: "#/components/schemas/SiteFailure"}}}
        lack_local_tensors: {description: "The sites that withdraw for want of their local tensors", type: array, items: {$ref: "#/components/schemas/Name"}}
        encoding: {$ref: "#/components/schemas/EncodingStatus"}
        target_reached_by: {$ref: "#/components/schemas/MaybeCount"}
        best:
          description: The best version so far, if the charter has a rule for that. `site` is set if one site alone votes, and `value` is null if the figure is hidden.
          type: [object, "null"]
          properties:
            version: {$ref: "#/components/schemas/Count"}
            metric: {type: string}
            site: {type: [string, "null"]}
            value: {type: [number, "null"]}
        patience_ran_out: {type: boolean}
        missing_figures:
          description: What a running study waits for in vain. Each item is `best` with its `metric` and the `rounds` in a row that had too few voters, or `target` with the `metrics` that the last round lacked.
          type: array
          items: {type: object}
        keep_rule_suspended: {type: boolean}
        backup:
          description: Only for operators and auditors. The times are null if no whole backup has been made, and if the latest lacks nothing. A backup with `lines_due` audit lines lacks nothing, and one with `urgent_lines` lacks only refusals and the course of open rounds.
          type: [object, "null"]
          properties:
            taken_at: {type: [integer, "null"]}
            behind_since: {type: [integer, "null"]}
            lines_due: {$ref: "#/components/schemas/Count"}
            urgent_lines: {$ref: "#/components/schemas/Count"}
        revoked_in_kits:
          description: Only for operators and auditors. The members that a node's kit lists as revoked, and that an operator should revoke again.
          type: array
          items:
            type: object
            properties:
              node: {$ref: "#/components/schemas/Count"}
              role: {}
              name: {type: string}
        scoring: {description: All that is left is the round that scores the last version., type: boolean}
        retry_blocked: {type: boolean}
        retry_wait: {oneOf: [{$ref: "#/components/schemas/RetryWait"}, {type: "null"}]}
        spoiled:
          description: Set if the newest version has an update for which an earlier release convicted its sender, since `version`. While `waits`, no round starts. Only operators and auditors are told the sites.
          oneOf:
            - type: object
              properties:
                version: {$ref: "#/components/schemas/Count"}
                sites: {type: array, items: {$ref: "#/components/schemas/Name"}}
                waits: {type: boolean}
            - {type: "null"}
        revision:
          description: How far the latest revision has got. Only operators and auditors are told other sites than themselves.
          oneOf:
            - type: object
              properties:
                number: {$ref: "#/components/schemas/Count"}
                digest: {type: string}
                in_force: {type: boolean}
                awaited: {type: array, items: {$ref: "#/components/schemas/Name"}}
                awaited_sites: {$ref: "#/components/schemas/Count"}
                obstacle: {type: [string, "null"]}
            - {type: "null"}
        stretch:
          description: The study's time, without pauses, over the training of each version's slowest counted site. It is null until sites have reported any training.
          oneOf: [{type: number}, {type: "null"}]
        time_spent:
          description: Where that time went. Aborted rounds and waits between rounds are lost.
          type: object
          properties:
            fetching_ms: {$ref: "#/components/schemas/Count"}
            training_ms: {$ref: "#/components/schemas/Count"}
            uploading_ms: {$ref: "#/components/schemas/Count"}
            saving_ms: {$ref: "#/components/schemas/Count"}
            lost_ms: {$ref: "#/components/schemas/Count"}
        teams:
          description: The names in each team. It is empty before they have formed, and in a study that counts whoever delivers. A site is told its own team, and a reader none.
          type: array
          items: {type: array, items: {$ref: "#/components/schemas/Name"}}
        team_status:
          description: The teams' weights, and who waits for whom. It is null in a study that counts whoever delivers. A site is told only what concerns its own team.
          oneOf:
            - type: object
              properties:
                teams:
                  type: object
                  properties:
                    list: {type: array, items: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}}
                    former_sites: {type: array, items: {$ref: "#/components/schemas/Name"}}
                declared: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
                missed_quorum_chance: {type: [number, "null"]}
                notes:
                  type: array
                  items:
                    type: object
                    properties:
                      cause: {enum: [awaited, awaited_for_sums, gone, idle, offline, late, needs_revision, absent, no_samples, resting, new_samples, restored]}
                      sites: {type: array, items: {$ref: "#/components/schemas/Name"}}
                      mates: {type: array, items: {$ref: "#/components/schemas/Name"}}
                      holds_study: {type: boolean}
            - {type: "null"}
        site_wait:
          description: Set if the round under way cannot go on, or the next cannot start, until offline sites return. Only operators and auditors are told the sites.
          oneOf:
            - type: object
              properties:
                needed: {$ref: "#/components/schemas/Count"}
                sites: {type: array, items: {$ref: "#/components/schemas/Name"}}
                max_wait_s: {$ref: "#/components/schemas/Count"}
            - {type: "null"}
        room_wait:
          description: Set if the study stands still because these replicas have less free space than a round needs.
          oneOf:
            - type: object
              properties:
                needed_bytes: {$ref: "#/components/schemas/Count"}
                nodes: {type: array, items: {$ref: "#/components/schemas/Count"}}
            - {type: "null"}
        cap_wait:
          description: Set if the online sites' weights are lopsided. Only operators and auditors are told the site, and the highest max_samples that would do.
          oneOf:
            - type: object
              properties:
                heaviest: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
                needed_cap: {$ref: "#/components/schemas/MaybeCount"}
            - {type: "null"}
        metrics: {oneOf: [{$ref: "#/components/schemas/Metrics"}, {type: "null"}]}
        sites_enrolled: {$ref: "#/components/schemas/Count"}
        sites_online: {$ref: "#/components/schemas/Count"}
        standings:
          description: How many sites have each standing. A standing that no site has is left out.
          type: object
          propertyNames: {$ref: "#/components/schemas/Standing"}
          additionalProperties: {$ref: "#/components/schemas/Count"}
        node: {$ref: "#/components/schemas/Count"}
        silent_nodes: {type: array, items: {$ref: "#/components/schemas/Count"}, description: The other nodes that do not answer this one.}
        leader: {$ref: "#/components/schemas/MaybeCount"}
        in_touch: {type: boolean}
        term: {$ref: "#/components/schemas/Count"}
        sick_nodes: {type: array, items: {$ref: "#/components/schemas/Sickness"}}
        cannot_finish:
          description: The replicas that have long failed to finish the sealed round while they led, each with its last error.
          type: array
          items: {type: object, properties: {node: {$ref: "#/components/schemas/Count"}, error: {type: string}}}
        cannot_validate:
          description: The replicas that lack a required `--validate` command, or whose command does not work. While the leader is one, the round waits in `unmask`.
          type: array
          items: {type: object, properties: {node: {$ref: "#/components/schemas/Count"}, reason: {type: string}}}
    Coverage:
      description: Whose records the versions rest on. Only operators and auditors are told.
      type: object
      properties:
        records_counted: {description: "The counted sites' share of the records in the last saved round's cohort", type: number}
        training_kept:
          description: The share of what the sites could have trained in their last rounds that was saved, by their own reports.
          type: [number, "null"]
        left_out:
          description: The online sites that were too late for three or more versions in a row.
          type: array
          items: {$ref: "#/components/schemas/Name"}
        never_counted:
          description: The study's sites that are in no saved version.
          type: array
          items: {$ref: "#/components/schemas/Name"}
    Aborts:
      description: The rounds that have been aborted since the newest version.
      type: object
      properties:
        rounds: {$ref: "#/components/schemas/Count"}
        last_reason: {description: "As in the audit log's `aborted` lines", type: string}
        withdrawals:
          description: How many sites withdrew from the last of those rounds, for each cause.
          type: object
          additionalProperties: {$ref: "#/components/schemas/Count"}
        failing:
          description: The sites that have let two or more of those rounds down, the worst first. They are followed by those that have let one down, and whose shares two rounds of the study have lacked. Only operators and auditors are told.
          type: array
          items: {$ref: "#/components/schemas/Name"}
    Sickness:
      description: Why a node has stepped aside. Meanwhile it answers members with 503, but for their polls and for the routes that tell of its state.
      type: object
      properties:
        node: {$ref: "#/components/schemas/Count"}
        cause: {enum: [disk, network, log, threads, validation]}
        detail: {type: string}
    PrivacySpent:
      description: The charter's terms of differential privacy, and what the site with the most accepted uploads has spent.
      type: object
      properties:
        most_uploads: {$ref: "#/components/schemas/Count"}
        epsilon_spent: {type: number}
        terms:
          type: object
          properties:
            unit: {enum: [hospital, patient]}
            epsilon: {type: number}
            delta: {type: number}
            clip: {type: number}
            uploads: {$ref: "#/components/schemas/Count"}
            values: {$ref: "#/components/schemas/Count"}
            honest_sites: {$ref: "#/components/schemas/Count"}
            most_sites: {$ref: "#/components/schemas/Count"}
            clips_per_site: {$ref: "#/components/schemas/Count"}
            clip_steps: {$ref: "#/components/schemas/Count"}
            noise_steps: {$ref: "#/components/schemas/Count"}
    EncodingStatus:
      description: What the encoding has done. `clipped_sites`, `blurred_sites`, `clip_norm` and `upload` are those of the last saved round.
      type: object
      properties:
        clipped_sites: {$ref: "#/components/schemas/Count"}
        outlier_factor: {type: [integer, "null"]}
        blurred_sites: {$ref: "#/components/schemas/Count"}
        blurred_versions: {$ref: "#/components/schemas/Count"}
        clipped_versions: {$ref: "#/components/schemas/Count"}
        recently_clipped_versions: {description: Among the last ten, type: integer}
        clip_norm: {type: [number, "null"]}
        upload:
          type: [object, "null"]
          properties:
            bytes: {description: "The length of the words, without the trailer", $ref: "#/components/schemas/Count"}
            parameters: {$ref: "#/components/schemas/Count"}
        repeated_rounds: {$ref: "#/components/schemas/Count"}
        last_repeat:
          type: [object, "null"]
          properties:
            round: {$ref: "#/components/schemas/Count"}
            cause: {$ref: "#/components/schemas/RepeatCause"}
    RepeatCause:
      enum: [no_median, updates_grew, bounds_fixed, failed_check, misfit, no_bound, outlier, size_jumped, wrapped, too_coarse]
    UpdateLimits:
      description: The charter's limits on one site's update. `by_name` gives `max_abs_update` for tensors whose names match a pattern.
      type: object
      properties:
        max_abs_update: {type: number}
        by_name: {type: object, additionalProperties: {type: number}}
        clip_norm:
          oneOf:
            - {enum: [outliers, none]}
            - {type: object, properties: {fixed: {type: number}}}
            - {type: object, properties: {median: {type: object, properties: {floor: {type: number}, ceiling: {type: number}}}}}
    RetryWait:
      description: Why the study waits for the root. Only operators and auditors are told.
      type: object
      properties:
        for: {enum: [waiver_after_backup, revision_after_upgrade, same_model, fixed_bound]}
        study: {$ref: "#/components/schemas/Name"}
        restored_at: {$ref: "#/components/schemas/Count"}
        sites: {type: array, items: {$ref: "#/components/schemas/Name"}}
    Metrics:
      description: An evaluation pooled over three sites or more.
      type: object
      properties:
        sites: {$ref: "#/components/schemas/Count"}
        records: {$ref: "#/components/schemas/Count"}
        loss_millionths: {$ref: "#/components/schemas/MaybeCount"}
        auroc_millionths: {$ref: "#/components/schemas/MaybeCount"}
        auprc_millionths: {$ref: "#/components/schemas/MaybeCount"}
        loss: {description: The loss with all its digits. It is null or absent if it is withheld or was saved in format 6., type: [number, "null"]}
        provenance:
          description: The version that was evaluated, each figure's number of sites, and the most by which each area can be off. It is null or absent for a version that was saved in format 6.
          type: [object, "null"]
          properties:
            evaluated_version: {$ref: "#/components/schemas/Count"}
            counted_sites: {$ref: "#/components/schemas/Count"}
            sites: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
            errors: {type: object, additionalProperties: {type: number}}
            blurred: {type: boolean}
            hidden: {description: The figures that could reveal a few records or one site, type: array, items: {type: string}}
        by_site:
          description: The own `records`, `loss`, `auroc`, `auprc`, `named` and `provenance` of each site that the charter shows. Those sites are in no pooled figure.
          type: object
          additionalProperties: {type: object}
        named:
          description: >-
            Each metric that the charter names, or null if too few sites reported it or it is hidden. A hidden cell, mean or variance is null too. A figure has one key, which is its kind:
            `sum` (`value`), `mean` (`value`, `records`), `histogram` (`shape`, `counts`) or `feature` (`count`, `mean`, `variance`, `histogram`).
          type: object
          additionalProperties: {type: [object, "null"]}
    Recovery:
      description: The list `waiting_for` is empty once the node has heard enough replicas. The list `foreign` has the replicas whose data folders belong to another cluster than its own. The list `kits_ahead` has the nodes whose kits record entries that no answering replica has. The list `kits_unsure` has the nodes, of a majority with empty folders, whose kits cannot rule that out. The list `kits_foreign` has the nodes whose kits have served another cluster, or have a damaged milestone. The flag `unfounded` says that every folder is empty, and that no operator has asked for a new cluster. The list `lacks` has the files of the newest versions of the caller's studies that the node does not have.
      type: object
      properties:
        node: {$ref: "#/components/schemas/Count"}
        waiting_for: {type: array, items: {$ref: "#/components/schemas/Count"}}
        foreign: {type: array, items: {$ref: "#/components/schemas/Count"}}
        kits_ahead: {type: array, items: {$ref: "#/components/schemas/Count"}}
        kits_unsure: {type: array, items: {$ref: "#/components/schemas/Count"}}
        kits_foreign: {type: array, items: {$ref: "#/components/schemas/Count"}}
        unfounded: {type: boolean}
        replicas: {type: array, items: {$ref: "#/components/schemas/Count"}}
        lacks:
          type: array
          items:
            type: object
            properties:
              study: {type: string}
              version: {$ref: "#/components/schemas/Count"}
              is_optimizer_state: {type: boolean}
              hash: {type: string}
    Health:
      description: The study's remaining versions will take `bytes_to_come` of the disk.
      type: object
      properties:
        node: {$ref: "#/components/schemas/Count"}
        release: {type: string}
        voter: {type: boolean}
        leads: {type: boolean}
        in_touch: {type: boolean}
        term: {$ref: "#/components/schemas/Count"}
        clock: {$ref: "#/components/schemas/Time"}
        audit_lines: {$ref: "#/components/schemas/Count"}
        disk_free_bytes: {$ref: "#/components/schemas/MaybeCount"}
        bytes_to_come: {$ref: "#/components/schemas/Count"}
        certificate_not_after: {$ref: "#/components/schemas/Time"}
        membership_not_after: {$ref: "#/components/schemas/Time"}
        cluster_key_not_after: {$ref: "#/components/schemas/Time"}
        peers: {type: array, items: {$ref: "#/components/schemas/PeerHealth"}}
    PeerHealth:
      type: object
      properties:
        node: {$ref: "#/components/schemas/Count"}
        voter: {type: boolean}
        answers: {type: boolean}
    NodeIds: {type: array, items: {$ref: "#/components/schemas/Count"}}
    NodeAddress:
      type: object
      properties:
        id: {$ref: "#/components/schemas/Count"}
        url: {type: string}
        voter: {type: boolean}
    NodeChange:
      type: object
      properties:
        add: {oneOf: [{$ref: "#/components/schemas/NodeAddress"}, {type: "null"}]}
        remove: {$ref: "#/components/schemas/MaybeCount"}
    ClusterConfig:
      type: object
      properties:
        revision: {$ref: "#/components/schemas/Count"}
        voters: {$ref: "#/components/schemas/NodeIds"}
        aggregators: {$ref: "#/components/schemas/NodeIds"}
        addresses: {type: object, additionalProperties: {type: string}, description: By id.}
        moves: {type: object, additionalProperties: {type: string}, description: "The addresses that were announced and are not in use yet, by id."}
        removed: {$ref: "#/components/schemas/NodeIds"}
        change: {oneOf: [{$ref: "#/components/schemas/NodeChange"}, {type: "null"}]}
        committed: {type: boolean, description: The change can no longer be cancelled.}
        revoking:
          type: array
          description: The revoked replicas that have yet to be voted out. Each is shut out when it moves to `removed`.
          items: {type: object, properties: {node: {$ref: "#/components/schemas/Count"}, by: {type: string}}}
    NodeStatus:
      type: object
      properties:
        id: {$ref: "#/components/schemas/Count"}
        release: {type: string}
        formats:
          type: object
          description: The formats in which that release can run the cluster.
          properties: {oldest: {$ref: "#/components/schemas/Count"}, newest: {$ref: "#/components/schemas/Count"}}
        key_epoch: {type: integer, minimum: 1, description: Of the cluster key that the node uses.}
        ready: {type: boolean}
        leaving: {type: boolean}
        sickness: {oneOf: [{$ref: "#/components/schemas/Sickness"}, {type: "null"}]}
        free_bytes: {$ref: "#/components/schemas/MaybeCount"}
        versions_left: {$ref: "#/components/schemas/MaybeCount"}
        low_on_space: {type: boolean}
    ClusterStatus:
      type: object
      properties:
        format: {$ref: "#/components/schemas/MaybeCount"}
        cluster_config: {$ref: "#/components/schemas/ClusterConfig"}
        leader: {$ref: "#/components/schemas/MaybeCount"}
        nodes: {type: array, items: {$ref: "#/components/schemas/NodeStatus"}}
        archived_before: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}, description: "For each study that has archived versions, the first that is not archived."}
    Progress:
      description: The stage has had `arrived` answers, can end with `needed`, and lacks those of `awaited`.
      type: object
      properties:
        study: {$ref: "#/components/schemas/Name"}
        round: {$ref: "#/components/schemas/Count"}
        base_version: {$ref: "#/components/schemas/Count"}
        began: {$ref: "#/components/schemas/Time"}
        time_box_ms: {$ref: "#/components/schemas/Count"}
        stage: {$ref: "#/components/schemas/Stage"}
        arrived: {$ref: "#/components/schemas/Count"}
        needed: {$ref: "#/components/schemas/Count"}
        awaited: {$ref: "#/components/schemas/Names"}
        invited: {$ref: "#/components/schemas/Names"}
        holders: {$ref: "#/components/schemas/Names"}
        dealt: {$ref: "#/components/schemas/Names"}
        accepted: {$ref: "#/components/schemas/Names"}
        withdrawn: {$ref: "#/components/schemas/Names"}
    Standing:
      description: Where a site stands in the study. `spec/scheduling.md` explains each word.
      enum: [clear, benched_for_validation, benched_for_strikes, suspended, suspect, unapproved, expired, convicted, revoked]
    SiteStatus:
      type: object
      properties:
        membership: {$ref: "#/components/schemas/Membership"}
        standing: {$ref: "#/components/schemas/Standing"}
        signature: {description: The root's signature over the membership., type: string}
        online: {type: boolean}
        failure: {oneOf: [{$ref: "#/components/schemas/SiteFailure"}, {type: "null"}]}
        release: {description: "The release of its agent, if that has called since the nodes started.", type: [string, "null"]}
        absence:
          description: Why the site is offline, by the calls that this node has had. It is null if the site is online.
          type: [object, "null"]
          properties:
            cause: {enum: [shut_out, not_in_study, resting, other_study, silent]}
            last_call: {oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]}
        participation: {$ref: "#/components/schemas/Participation"}
        updates:
          description: The last saved version that counts the site, and the version that the round under way will make if it has accepted the site's update.
          type: object
          properties:
            last_saved: {oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]}
            pending: {oneOf: [{$ref: "#/components/schemas/Count"}, {type: "null"}]}
    Membership:
      type: object
      properties:
        name: {$ref: "#/components/schemas/Name"}
        role: {type: string}
        key: {$ref: "#/components/schemas/Hash"}
        region: {oneOf: [{$ref: "#/components/schemas/Name"}, {type: "null"}]}
        not_after: {$ref: "#/components/schemas/Time"}
    SiteFailure:
      oneOf:
        - type: object
          required: [start]
          properties:
            start:
              description: The site cannot begin its work for the study.
              type: object
              properties:
                cause: {enum: [missing_package, file, memory, gpu, changed_code, not_approved, policy, no_trainer, trainer_failed, agent_stopped]}
        - type: object
          required: [round]
          properties:
            round:
              description: It has withdrawn from so many rounds since it last delivered. The cause is that of its latest `withdrew` line.
              type: object
              properties: {cause: {type: string}, rounds: {$ref: "#/components/schemas/Count"}}
    Participation:
      description: A site's part in the rounds of one study that have ended.
      type: object
      properties:
        invited: {$ref: "#/components/schemas/Count"}
        counted: {$ref: "#/components/schemas/Count"}
        wasted_ms: {$ref: "#/components/schemas/Count"}
        left_out_in_a_row: {$ref: "#/components/schemas/Count"}
        last_invited: {$ref: "#/components/schemas/Count"}
