openapi: 3.1.0
info:
  title: A node of Tessellate Commons
  version: "1"
  description: >-
    The HTTP routes of every node. Any node may lie, so a client must verify what it is sent: api.md says how, and
    gives the bytes of each binary body. Any web page may ask, and no request needs a header.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: "{scheme}://{api}"
    variables:
      scheme: { enum: [http, https], default: http }
      api: { description: A member's address in network.json, default: "127.0.0.1:7101" }
security: []

paths:
  /v1/call:
    post:
      operationId: call
      summary: Runs a signed call unless it has run, and waits for its last verdict
      description: The same bytes may be sent again at any time, to any node of the cell's subnet.
      parameters:
        - { name: pass, in: query, description: "The tenant's pass for the sender, in hex.", schema: { type: string } }
      requestBody:
        description: A call, with no length before it.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: One `Response`, either `Outcomes` or `NotAccepted`.
          content: { application/octet-stream: {} }
        "400": { $ref: "#/components/responses/Malformed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/read:
    post:
      operationId: read
      summary: Proves up to eight ranges of keys, at the node's newest certified height
      requestBody:
        description: A `Read`.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: One `Response`, a `Read` with tag 0, which holds a proof or a rejection.
          content: { application/octet-stream: {} }
        "400": { $ref: "#/components/responses/Malformed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/query:
    post:
      operationId: query
      summary: A read that names its subnet, and can be one of several pages of the same height
      requestBody:
        description: A `Query`.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: One `Response`, a `Read` with tag 0, which holds a proof or a rejection.
          content: { application/octet-stream: {} }
        "400": { $ref: "#/components/responses/Malformed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/time:
    post:
      operationId: time
      summary: A certificate that is newer than a salt, which proves the subnet's present time
      requestBody:
        description: A `Time`, which is a subnet's number and 32 new random bytes.
        required: true
        content: { application/octet-stream: {} }
      responses:
        "200":
          description: One `Response`, a `Time` with tag 0, which holds a proof or a rejection.
          content: { application/octet-stream: {} }
        "400": { $ref: "#/components/responses/Malformed" }
        "413": { $ref: "#/components/responses/TooLarge" }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/certificate:
    get:
      operationId: certificate
      summary: The newest certificate, or that of one of the last 1,024 heights that the node certified
      parameters:
        - { name: height, in: query, schema: { $ref: "#/components/schemas/Whole" } }
      responses:
        "200":
          description: The certificate.
          content: { application/json: { schema: { $ref: "#/components/schemas/Certificate" } } }
        "400": { $ref: "#/components/responses/Malformed" }
        "404":
          description: This node holds no such certificate. Another may.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/status:
    get:
      operationId: status
      summary: How the node sees itself. Only the certificate in it can be trusted
      responses:
        "200":
          description: The status.
          content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
        "504": { $ref: "#/components/responses/Unanswered" }

  /v1/socket:
    get:
      operationId: socket
      summary: Opens a WebSocket, which carries any number of users' requests at once
      parameters:
        - name: read
          in: query
          description: One `Query` request, which is answered as soon as the socket is open. A first message that repeats it is ignored.
          schema: { type: string, pattern: "^([0-9a-f]{2})+$" }
      responses:
        "101": { description: From here on each binary message is a list of requests or of responses. }
        "400": { $ref: "#/components/responses/Malformed" }

components:
  responses:
    Malformed:
      description: The request could not be read, and nothing was done.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    TooLarge:
      description: The body has more than 1 MiB, and nothing was done.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Unanswered:
      description: There was no answer in 30 seconds. A call may yet run.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }

  schemas:
    Whole: { type: integer, minimum: 0 }
    Time: { type: integer, minimum: 0, description: Microseconds since 1970. }
    Hash: { type: string, pattern: "^[0-9a-f]{64}$" }
    Nodes: { type: array, items: { $ref: "#/components/schemas/Whole" } }
    Error:
      type: object
      required: [error]
      properties:
        error: { type: string, description: "What happened, and what to do next." }
    Certificate:
      type: object
      required: [header, signature]
      properties:
        header:
          type: object
          required: [subnet, height, time, block, root]
          properties:
            subnet: { $ref: "#/components/schemas/Whole" }
            height: { $ref: "#/components/schemas/Whole" }
            time: { $ref: "#/components/schemas/Time" }
            block: { $ref: "#/components/schemas/Hash" }
            root: { $ref: "#/components/schemas/Hash" }
        signature: { type: string, pattern: "^[0-9a-f]{96}$" }
    CellId:
      type: object
      required: [subnet, tenant, number]
      properties:
        subnet: { $ref: "#/components/schemas/Whole" }
        tenant: { $ref: "#/components/schemas/Whole" }
        number: { $ref: "#/components/schemas/Whole" }
    Round:
      type: object
      required: [height, ranking, proposed, winner, time]
      properties:
        height: { $ref: "#/components/schemas/Whole" }
        ranking: { $ref: "#/components/schemas/Nodes", description: "The makers, best rank first." }
        proposed: { $ref: "#/components/schemas/Nodes", description: Those whose blocks this node saw. }
        winner: { type: [integer, "null"], description: The maker of the block that ended the round. }
        time: { $ref: "#/components/schemas/Time" }
    Status:
      type: object
      description: Later versions may add fields.
      required:
        [node, phase, notarized, finalized, executed, certificate, rounds, backlogs, busiest, liars, metrics]
      properties:
        node:
          type: object
          required: [subnet, index]
          properties:
            subnet: { $ref: "#/components/schemas/Whole" }
            index: { $ref: "#/components/schemas/Whole" }
        phase:
          enum: [behind, syncing, serving]
          description: A node takes calls and serves reads only while `serving`.
        notarized: { $ref: "#/components/schemas/Whole" }
        finalized: { $ref: "#/components/schemas/Whole" }
        executed: { $ref: "#/components/schemas/Whole" }
        certificate: { oneOf: [{ $ref: "#/components/schemas/Certificate" }, { type: "null" }] }
        rounds:
          description: The newest rounds, oldest first.
          type: array
          items: { $ref: "#/components/schemas/Round" }
        backlogs:
          description: Pairs of a subnet and the slices that it has yet to acknowledge.
          type: array
          items: { type: array, prefixItems: [{ type: integer }, { type: integer }] }
        busiest:
          description: Pairs of a cell and the gas that it used lately.
          type: array
          items: { type: array, prefixItems: [{ $ref: "#/components/schemas/CellId" }, { type: integer }] }
        liars:
          $ref: "#/components/schemas/Nodes"
          description: Nodes that this one has caught equivocating or forging.
        metrics:
          description: Pairs of a Prometheus name and its value.
          type: array
          items: { type: array, prefixItems: [{ type: string }, { type: integer }] }
        evidence:
          description: In hex, two signed blocks by one maker at one height, for each liar that has equivocated.
          type: array
          items: { type: string }
