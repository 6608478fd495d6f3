// Exchanges messages through the generated Kotlin bindings on a local network. Run by ./run-tests.

import gullwing.Client
import gullwing.DeliveryState
import gullwing.Event
import gullwing.EventHandler
import gullwing.PollMode
import gullwing.SendStatus
import gullwing.generateRecoveryCode
import kotlinx.coroutines.runBlocking
import java.io.File
import java.time.Duration
import java.util.concurrent.atomic.AtomicInteger

private val TIMEOUT: Duration = Duration.ofSeconds(60)

/** A revocation is certified with the next directory, which takes up to a minute. */
private val RECOVERY_TIMEOUT: Duration = Duration.ofSeconds(180)

/** Counts deliveries, and throws for every event. */
private class FailingHandler : EventHandler {
    val deliveryCount: AtomicInteger = AtomicInteger()

    override fun onEvent(event: Event) {
        if (event is Event.Delivered) deliveryCount.incrementAndGet()
        error("a bug in the application")
    }
}

private suspend fun createClient(
    networkDirectory: File,
    name: String,
): Client {
    val network = networkDirectory.resolve("network.toml").readText()
    val client = Client.create(networkDirectory.resolve(name).path, "test passphrase", network)
    client.redeemVoucher(networkDirectory.resolve("voucher").readText())
    return client
}

private suspend fun exchangeMessages(networkDirectory: File) {
    val (alice, bob) = listOf("alice", "bob").map { createClient(networkDirectory, it) }
    val handler = FailingHandler()
    bob.setEventHandler(handler)
    alice.addContact("bob", bob.getLink())

    val report = alice.send("bob", "Grüße".toByteArray(), TIMEOUT)
    check(report.status == SendStatus.SAVED) { "status=${report.status}, expected SAVED" }
    val pollReport = bob.poll(PollMode.FULL, TIMEOUT)
    val message = pollReport.delivered.single()
    check(message.id == report.id && message.body.decodeToString() == "Grüße") { "unexpected message=$message" }
    check(handler.deliveryCount.get() == 1) { "deliveryCount=${handler.deliveryCount}, expected 1" }

    bob.send(message.contact, "reply".toByteArray(), TIMEOUT)
    alice.poll(PollMode.FULL, TIMEOUT)
    val delivery = alice.listHistory().first().delivery
    check(delivery == DeliveryState.CONFIRMED) { "delivery=$delivery, expected CONFIRMED" }
}

private suspend fun recoverWithoutBackup(networkDirectory: File) {
    val (carol, lostPhone, newPhone) = listOf("carol", "lost-phone", "new-phone").map { createClient(networkDirectory, it) }
    val recoveryCode = generateRecoveryCode()
    lostPhone.setRecoveryCode(recoveryCode, isLinkUnused = true)
    carol.addContact("dave", lostPhone.getLink())
    lostPhone.addContact("carol", carol.getLink())

    val report = newPhone.recover(recoveryCode, RECOVERY_TIMEOUT)
    check(report.isCertified) { "pendingReason=${report.pendingReason}, expected a certified recovery" }
    carol.addContact("dave", checkNotNull(report.link))
    lostPhone.send("carol", "from the thief".toByteArray(), TIMEOUT)
    val message = carol.poll(PollMode.FULL, TIMEOUT).delivered.single()
    check(message.revokedContact == "dave" && message.contact != "dave") { "unexpected message=$message" }
    carol.send("dave", "secret".toByteArray(), TIMEOUT)
    val messageCounts = listOf(lostPhone, newPhone).map { it.poll(PollMode.FULL, TIMEOUT).delivered.size }
    check(messageCounts == listOf(0, 1)) { "messageCounts=$messageCounts, expected [0, 1]" }
}

/** [arguments] are the path of the `gullwing` binary and a directory for the network. */
fun main(arguments: Array<String>) {
    val (binary, networkDirectory) = arguments
    val builder = ProcessBuilder(binary, "localnet", "start", "--dir", networkDirectory)
    val network = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start()
    try {
        val lines = network.inputStream.bufferedReader().lineSequence()
        check("ready" in lines) { "the local network exited before it was ready" }
        runBlocking {
            exchangeMessages(File(networkDirectory))
            recoverWithoutBackup(File(networkDirectory))
        }
    } finally {
        network.destroy()
        network.waitFor()
    }
    println("The Kotlin bindings exchanged a message and its reply, and recovered an identity.")
}
