"""A TCP proxy for a node's peer port, and raw gRPC publish streams."""

import asyncio
import importlib
import queue
import sys
import threading
import time

import harness


class PeerProxy:
    """Carries all peer connections of the highest node, which dials no peer.

    `delay_s` applies in each direction. `bytes_per_second` limits what the node receives in total.
    """

    def __init__(self, cluster: harness.Cluster) -> None:
        self.delay_s, self.bytes_per_second, self.received_bytes, self.idle_time = 0.0, None, 0, 0.0
        self.target_port = cluster.base_port + harness.PORTS_PER_NODE * cluster.nodes[-1]
        cluster_ports = range(cluster.base_port, self.target_port + harness.PORTS_PER_NODE)
        port = next(
            port
            for port in (harness.choose_base_port(1) for _ in range(100))
            if port not in cluster_ports
        )
        path = cluster.directory / "committee.toml"
        path.write_text(
            path.read_text().replace(f'127.0.0.1:{self.target_port}"', f'127.0.0.1:{port}"')
        )
        self.tasks = set()
        loop = asyncio.new_event_loop()
        self.server = loop.run_until_complete(
            asyncio.start_server(self.handle_connection, "127.0.0.1", port)
        )
        threading.Thread(target=loop.run_forever, daemon=True).start()

    async def handle_connection(self, peer_reader, peer_writer) -> None:
        self.tasks.add(asyncio.current_task())
        try:
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        except OSError:
            return peer_writer.close()
        await asyncio.gather(
            self.copy_bytes(peer_reader, node_writer, is_inbound=True),
            self.copy_bytes(node_reader, peer_writer, is_inbound=False),
            return_exceptions=True,
        )

    async def copy_bytes(self, reader, writer, is_inbound: bool) -> None:
        chunks = asyncio.Queue()

        async def write_chunks() -> None:
            while (entry := await chunks.get()) and not writer.is_closing():
                await asyncio.sleep(entry[0] - time.monotonic())
                writer.write(entry[1])
            writer.close()

        write_task = asyncio.create_task(write_chunks())
        try:
            while not writer.is_closing() and (chunk := await reader.read(8192)):
                if is_inbound and self.bytes_per_second:
                    self.idle_time = (
                        max(self.idle_time, time.monotonic() - 0.01)
                        + len(chunk) / self.bytes_per_second
                    )
                    await asyncio.sleep(self.idle_time - time.monotonic())
                self.received_bytes += len(chunk) * is_inbound
                chunks.put_nowait((time.monotonic() + self.delay_s, chunk))
        finally:
            chunks.put_nowait(None)
            await write_task


class PublishStream:
    """One Publish call of a named producer on one node."""

    def __init__(self, api: "GrpcApi", node: int, producer: str) -> None:
        self.api, self.producer, self.requests = api, producer, queue.SimpleQueue()
        self.call = api.stubs[node].Publish(iter(self.requests.get, None), timeout=30)

    def send_message(self, number: int, payload: str) -> None:
        message = self.api.publish.Publication(subject="settlement.order", payload=payload.encode())
        self.requests.put(
            self.api.publish.PublishRequest(
                producer=self.producer, first_producer_sequence=number, messages=[message]
            )
        )

    def read_outcome(self, number: int) -> str:
        """Return "certified" once `number` has a receipt, or else the reason of the refusal."""
        for response in self.call:
            if response.HasField("refused"):
                return self.api.publish.RefusalReason.Name(response.refused.reason)
            if any(receipt.producer_sequence == number for receipt in response.certified.receipts):
                return "certified"
        return "closed"

    def close(self) -> None:
        self.requests.put(None)
        self.call.cancel()


class GrpcApi:
    """Compiles the checkout's schema, and connects to `nodes` with the credentials of `firm`."""

    def __init__(self, cluster: harness.Cluster, firm: int, nodes: list[int]) -> None:
        from pathlib import Path

        import grpc
        from grpc_tools import protoc

        output_directory = cluster.directory / "generated"
        (output_directory / "rivenhall").mkdir(parents=True)
        (output_directory / "rivenhall" / "__init__.py").touch()
        protoc.main(
            [
                "protoc",
                "-Iproto",
                f"--python_out={output_directory}",
                f"--grpc_python_out={output_directory}",
                *map(str, Path("proto/rivenhall/v1").glob("*.proto")),
            ]
        )
        sys.path.insert(0, str(output_directory))
        self.publish = importlib.import_module("rivenhall.v1.publish_pb2")
        self.service = importlib.import_module("rivenhall.v1.service_pb2")
        create_stub = importlib.import_module("rivenhall.v1.service_pb2_grpc").BroadcastServiceStub
        credentials = grpc.ssl_channel_credentials(
            *(
                (cluster.directory / f"firm-{firm}" / name).read_bytes()
                for name in ("ca.crt", "client.key", "client.crt")
            )
        )
        self.stubs = {}
        for node in nodes:
            options = [
                ("grpc.ssl_target_name_override", f"node-{node}.rivenhall"),
                ("grpc.enable_http_proxy", 0),
            ]
            port = cluster.base_port + harness.PORTS_PER_NODE * node + 1
            channel = grpc.secure_channel(f"127.0.0.1:{port}", credentials, options)
            grpc.channel_ready_future(channel).result(timeout=10)
            self.stubs[node] = create_stub(channel)

    def get_delivered_number(self, node: int, firm: str, producer: str) -> int:
        request = self.service.GetProducerRequest(firm=firm, producer=producer)
        return self.stubs[node].GetProducer(request, timeout=5).delivered_sequence
