"""Exchanges messages through the generated Python bindings on a local network. Run by ../run-tests."""

import asyncio
import os
import socket
import subprocess
import sys
import tempfile
import unittest
from datetime import timedelta
from pathlib import Path

from gullwing import (
    Client,
    DeliveryState,
    Event,
    EventHandler,
    EventListener,
    GroupState,
    GullwingError,
    Message,
    OutgoingFile,
    PollMode,
    Retirement,
    SendReport,
    SendStatus,
    change_passphrase,
    change_proxy,
    export_store_key,
    generate_passphrase,
    generate_recovery_code,
    is_passphrase_guessable,
    wipe,
)

PASSPHRASE = "test passphrase"
TIMEOUT = timedelta(seconds=60)
# A revocation is certified with the next directory, which takes up to a minute.
RECOVERY_TIMEOUT = timedelta(seconds=180)


class QueueListener(EventListener):
    """Queues the delivered messages on the current event loop."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.messages: asyncio.Queue[Message] = asyncio.Queue()
        self.saved_ids: list[str] = []

    def on_delivered(self, message: Message) -> None:
        self.loop.call_soon_threadsafe(self.messages.put_nowait, message)

    def on_waiting(self, duration: timedelta, may_deliver_messages: bool) -> None:
        pass

    def on_saved(self, report: SendReport) -> None:
        self.saved_ids.append(report.id)


class FailingHandler(EventHandler):
    """Raises an exception for every event."""

    def __init__(self) -> None:
        self.event_count = 0

    def on_event(self, event: Event) -> None:
        self.event_count += 1
        raise RuntimeError("a bug in the application")


class ClientTest(unittest.IsolatedAsyncioTestCase):
    network_directory: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.network_directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        arguments = [os.environ["GULLWING_BINARY"], "localnet", "start", "--dir", str(cls.network_directory)]
        process = cls.enterClassContext(subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True))
        cls.addClassCleanup(process.terminate)
        assert process.stdout is not None
        assert "ready\n" in process.stdout, "the local network exited before it was ready"

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.alice = await self.create_client("alice")
        self.bob = await self.create_client("bob")
        self.alice.add_contact("bob", self.bob.get_link())

    async def create_client(self, name: str) -> Client:
        network = (self.network_directory / "network.toml").read_text()
        client: Client = await Client.create(str(self.directory / name), PASSPHRASE, network)
        await client.redeem_voucher((self.network_directory / "voucher").read_text())
        self.addCleanup(client.suspend)
        return client

    async def save_message(self, client: Client, contact: str, body: bytes) -> str:
        report = await client.send(contact, body, TIMEOUT)
        self.assertEqual(report.status, SendStatus.SAVED, report.pending_reason)
        return report.id

    async def test_joins_with_an_invitation(self) -> None:
        link = await self.alice.create_invitation("carol", (self.network_directory / "voucher").read_text())
        carol = await Client.create_from_invitation(str(self.directory / "carol"), PASSPHRASE, link)
        self.addCleanup(carol.suspend)
        self.assertEqual((await carol.join(link, "alice", TIMEOUT)).status, SendStatus.SAVED)
        [message] = (await self.alice.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertIsNotNone(message.notice)
        self.assertEqual(message.suggested_name, "carol")
        await self.save_message(self.alice, self.alice.accept_contact("carol"), b"welcome")

    async def test_writes_to_a_group(self) -> None:
        await self.alice.create_group("team", ["bob"], TIMEOUT)
        await self.bob.poll(PollMode.FULL, TIMEOUT)
        self.assertEqual([group.state for group in self.bob.list_groups()], [GroupState.INVITED])
        await self.bob.accept_group("team", TIMEOUT)
        await self.bob.send_message("team", b"hello", TIMEOUT)
        messages = (await self.alice.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertEqual([(other.group, other.body) for other in messages if not other.notice], [("team", b"hello")])
        self.assertEqual(len(self.bob.list_history("team")[-1].copies), 1)

    async def test_sends_a_disappearing_file_and_wipes_the_identity(self) -> None:
        await self.alice.set_timer("bob", 3600, TIMEOUT)
        file = OutgoingFile(name="map.png", media_type=None, content=bytes(range(256)) * 100)
        self.assertEqual(self.alice.compute_file_cost("bob", len(file.content)), 27)
        await self.alice.send_file("bob", file, TIMEOUT)
        [_, message] = (await self.bob.poll(PollMode.FULL, TIMEOUT, "default")).delivered
        assert message.file is not None
        self.assertEqual((message.file.media_type, self.bob.read_file(message.id)), ("image/png", file.content))
        self.assertIsNotNone(message.expires_at)
        wipe(str(self.directory / "bob"))
        self.assertFalse((self.directory / "bob").exists())

    async def test_delivers_a_message_once_and_a_reply_to_the_stranger(self) -> None:
        body = bytes(range(256)) * 10
        message_id = await self.save_message(self.alice, "bob", body)
        [message] = (await self.bob.poll(PollMode.ROUTINE, TIMEOUT)).delivered
        self.assertEqual((message.id, message.body), (message_id, body))
        self.bob.suspend()
        self.assertEqual((await self.bob.poll(PollMode.FULL, TIMEOUT)).delivered, [])

        await self.save_message(self.bob, message.contact, b"reply")
        [reply] = (await self.alice.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertEqual((reply.contact, reply.body), ("bob", b"reply"))
        self.alice.delete_message(message_id)
        self.assertEqual(self.alice.list_history(), [reply])
        self.assertEqual(self.alice.search_history(reply.body.decode().upper()), [reply])
        self.assertEqual(self.alice.search_history("no such text"), [])

    async def test_follows_until_suspended(self) -> None:
        listener = QueueListener()
        self.alice.set_event_listener(listener)
        self.bob.set_event_listener(listener)
        following = asyncio.create_task(self.bob.follow())
        async with asyncio.timeout(TIMEOUT.total_seconds()):
            for body in [b"first", b"second"]:
                message_id = await self.save_message(self.alice, "bob", body)
                self.assertEqual((await listener.messages.get()).body, body)
                self.assertEqual(listener.saved_ids[-1], message_id)
            self.bob.suspend()
            await following

    async def test_receives_at_a_retired_mailbox_after_a_restore(self) -> None:
        self.bob.create_mailbox("new")
        self.bob.retire_mailbox("default", "new", Retirement.GRACEFUL)
        backup = await self.bob.create_backup(PASSPHRASE)
        await self.save_message(self.alice, "bob", b"hello")
        restored = await Client.restore_backup(str(self.directory / "restored"), PASSPHRASE, backup)
        self.assertEqual([mailbox.is_retired for mailbox in restored.list_mailboxes()], [True, False])
        [message] = (await restored.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertEqual(message.body, b"hello")

    async def test_recovers_from_a_backup_and_labels_the_revoked_device(self) -> None:
        self.bob.add_contact("alice", self.alice.get_link())
        self.assertFalse(self.bob.get_status().has_recovery_code)
        code = self.bob.create_recovery_code()
        await self.save_message(self.bob, "alice", b"hello")
        await self.alice.poll(PollMode.FULL, TIMEOUT)
        backup = await self.bob.create_backup(PASSPHRASE)
        restored = await Client.restore_backup(str(self.directory / "restored"), PASSPHRASE, backup)
        self.addCleanup(restored.suspend)
        status = restored.get_status()
        self.assertEqual((status.has_recovery_code, status.has_unchecked_contacts), (True, True))
        self.assertEqual(restored.plan_recovery().recipients, ["alice"])
        for wrong_code in [code.rsplit(" ", 1)[0], generate_recovery_code()]:
            with self.assertRaisesRegex(GullwingError.InvalidArgument, "recovery code"):  # type: ignore[attr-defined]
                await restored.recover(wrong_code, RECOVERY_TIMEOUT)

        cursor = self.alice.open_event_log()
        report = await restored.recover(code, RECOVERY_TIMEOUT)
        self.assertEqual((report.is_certified, report.link), (True, restored.get_link()), report.pending_reason)
        await self.alice.poll(PollMode.FULL, TIMEOUT)
        events = [entry.event for entry in self.alice.read_event_log(cursor, 10).events]
        self.assertIn(True, [getattr(event, "is_recovery", False) for event in events])
        await self.save_message(self.bob, "alice", b"from the thief")
        [message] = (await self.alice.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertEqual(message.revoked_contact, "bob")
        self.assertNotEqual(message.contact, "bob")
        await self.save_message(self.alice, "bob", b"secret")
        self.assertEqual((await self.bob.poll(PollMode.FULL, TIMEOUT)).delivered, [])
        [message] = (await restored.poll(PollMode.FULL, TIMEOUT)).delivered
        self.assertEqual(message.body, b"secret")

    async def test_survives_an_exception_in_a_callback(self) -> None:
        handler, listener = FailingHandler(), QueueListener()
        del listener.saved_ids
        self.alice.set_event_listener(listener)
        self.bob.set_event_handler(handler)
        await self.save_message(self.alice, "bob", b"hello")
        self.assertEqual(len((await self.bob.poll(PollMode.FULL, TIMEOUT)).delivered), 1)
        self.assertGreater(handler.event_count, 0)

    async def test_uses_the_stored_proxy_and_ends_running_calls_on_suspend(self) -> None:
        proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        proxy.setblocking(False)
        directory, network = str(self.directory / "carol"), (self.network_directory / "network.toml").read_text()
        await Client.create(directory, PASSPHRASE, network, f"127.0.0.1:{proxy.getsockname()[1]}")
        carol = await Client.open(directory, PASSPHRASE)
        carol.add_voucher((self.network_directory / "voucher").read_text())
        carol.add_contact("bob", self.bob.get_link())
        poll = asyncio.create_task(carol.poll(PollMode.FULL, timedelta(days=1)))
        send = asyncio.create_task(carol.send("bob", b"hello", timedelta(days=1)))
        async with asyncio.timeout(TIMEOUT.total_seconds()):
            connection, _ = await asyncio.get_running_loop().sock_accept(proxy)
            self.addCleanup(connection.close)
            carol.suspend()
            self.assertFalse((await poll).is_complete)
            self.assertEqual((await send).status, SendStatus.PENDING)

    async def test_applies_a_new_proxy_to_an_open_client(self) -> None:
        await self.save_message(self.alice, "bob", b"direct")
        proxy = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        await change_proxy(str(self.directory / "alice"), PASSPHRASE, f"127.0.0.1:{proxy.getsockname()[1]}")
        report = await self.alice.send("bob", b"held", timedelta(seconds=3))
        self.assertEqual((report.status, report.relays), (SendStatus.PENDING, []))

    async def test_publishes_only_a_voucher_that_can_pay(self) -> None:
        issuer = [os.environ["GULLWING_BINARY"], "--data-dir", str(self.network_directory / "issuer-0"), "issuer"]
        voucher = subprocess.check_output([*issuer, "voucher", "--tokens", "10"], text=True).strip()
        self.bob.create_mailbox("tips")
        self.assertEqual(await self.bob.check_and_publish_mailbox("tips", voucher), self.bob.get_link("tips"))
        subprocess.run([*issuer, "revoke", voucher], check=True, capture_output=True)
        with self.assertRaises(GullwingError.VoucherRequired):  # type: ignore[attr-defined]
            await self.bob.check_and_publish_mailbox("default", voucher)
        self.assertEqual([mailbox.is_published for mailbox in self.bob.list_mailboxes()], [False, True])

    def test_generates_a_passphrase_that_is_not_guessable(self) -> None:
        self.assertTrue(is_passphrase_guessable("Password123!"))
        self.assertFalse(is_passphrase_guessable(generate_passphrase()))

    async def test_confirms_a_list_message_to_a_client_that_is_opened_with_its_key(self) -> None:
        directory = str(self.directory / "alice")
        key = await export_store_key(directory, PASSPHRASE)
        await change_passphrase(directory, PASSPHRASE, "new passphrase")
        alice = Client.open_with_key(directory, key)
        self.addCleanup(alice.suspend)
        cursor = alice.open_event_log()
        self.bob.add_contact("alice", alice.get_link())
        self.assertEqual(alice.get_safety_number("bob"), self.bob.get_safety_number("alice"))
        alice.create_broadcast_list("staff", ["bob"])
        [report] = await alice.send_message("staff", b"alert", TIMEOUT, requests_confirmation=True)
        await self.bob.poll(PollMode.FULL, TIMEOUT)
        await alice.poll(PollMode.FULL, TIMEOUT)
        [message] = alice.list_history(limit=1)
        self.assertEqual((message.id, message.delivery), (report.id, DeliveryState.CONFIRMED))
        self.assertEqual([entry.cursor for entry in alice.read_event_log(cursor, 10).events], [1, 2])

    @unittest.skipUnless(sys.platform == "linux", "reads /proc")
    async def test_opens_with_a_key_and_polls_in_under_1_mb_besides_its_code(self) -> None:
        await self.save_message(self.alice, "bob", b"hello")
        directory = str(self.directory / "bob")
        arguments = [sys.executable, "-B", "notification_extension.py", directory]
        output = subprocess.check_output(arguments, input=await export_store_key(directory, PASSPHRASE))
        delivered_count, memory_size, total_size = map(int, output.split())
        self.assertEqual(delivered_count, 1)
        self.assertLess(memory_size, 1_000_000)
        if os.environ.get("GULLWING_PROFILE") == "release":
            self.assertLess(total_size, 15_000_000)

    async def test_raises_typed_errors(self) -> None:
        # UniFFI attaches the subclasses at run time, where mypy cannot see them.
        with self.assertRaises(GullwingError.IncorrectPassphrase):  # type: ignore[attr-defined]
            await Client.open(str(self.directory / "alice"), "another passphrase")
        with self.assertRaises(GullwingError.AlreadyExists):  # type: ignore[attr-defined]
            await self.create_client("alice")
        with self.assertRaisesRegex(GullwingError.NotFound, "carol"):  # type: ignore[attr-defined]
            await self.alice.send("carol", b"hello", TIMEOUT)
        with self.assertRaisesRegex(GullwingError.InvalidArgument, "link"):  # type: ignore[attr-defined]
            self.alice.add_contact("carol", self.bob.get_link()[:-1])
