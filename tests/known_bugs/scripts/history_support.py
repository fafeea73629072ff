"""gRPC stubs and a TCP proxy with faults, for clusters of `harness`."""

import asyncio
import collections

SERVICE = "rivenhall.v1.BroadcastService"


class ProxyEndpoint(asyncio.Protocol):
    """One socket of a proxied connection. `direction` is (source, destination) of what it receives."""

    def __init__(self, proxy, direction, target_port=None, other=None):
        self.proxy, self.direction, self.target_port, self.other = (
            proxy,
            direction,
            target_port,
            other,
        )
        self.transport, self.timer, self.queue, self.queued_bytes, self.free_time = (
            None,
            None,
            collections.deque(),
            0,
            0,
        )

    def connection_made(self, transport):
        self.transport = transport
        self.proxy.endpoints.add(self)
        if self.other is None:
            self.task = self.proxy.loop.create_task(self.connect_target())

    async def connect_target(self):
        try:
            _, self.other = await self.proxy.loop.create_connection(
                lambda: ProxyEndpoint(self.proxy, self.direction[::-1], other=self),
                "127.0.0.1",
                self.target_port,
            )
        except OSError:
            self.transport.abort()
        self.flush_queue()

    def data_received(self, data):
        now, rate = self.proxy.loop.time(), self.proxy.rates.get(self.direction)
        chunks = (
            [data[start : start + 4096] for start in range(0, len(data), 4096)]
            if rate and data
            else [data]
        )
        for chunk in chunks:
            self.free_time = max(self.free_time, now) + len(chunk) / rate if rate else now
            self.queue.append((now, self.free_time, chunk))
        self.queued_bytes += len(data)
        if self.queued_bytes > 4 << 20:
            self.transport.pause_reading()
        if self.timer is None:
            self.flush_queue()

    def connection_lost(self, error):
        self.data_received(b"")
        if self.other is None and self.task.done():
            self.proxy.endpoints.discard(self)

    def flush_queue(self):
        if self.timer is not None:
            self.timer.cancel()
            self.timer = None
        while self.queue and self.other is not None and self.proxy.blocked[self.direction] <= 0:
            arrival_time, free_time, data = self.queue[0]
            due_time = free_time if self.direction in self.proxy.rates else arrival_time
            due_time += self.proxy.delays.get(self.direction, 0)
            if due_time > self.proxy.loop.time() + 0.001:
                self.timer = self.proxy.loop.call_at(due_time, self.flush_queue)
                break
            self.queue.popleft()
            self.queued_bytes -= len(data)
            if not data:
                self.other.transport.close()
                self.proxy.endpoints.discard(self)
            elif not self.other.transport.is_closing():
                self.other.transport.write(data)
        if self.queued_bytes <= 4 << 20:
            self.transport.resume_reading()
