// The cost of sealing, and of a datagram's round trip.
#include <atomic>
#include <cstring>

#include "costs.hpp"
#include "harness/histogram.hpp"
#include "transport/datagram_client.hpp"
#include "transport/datagram_server.hpp"
#include "transport/reassembler.hpp"

namespace farheap::bench {
namespace {

constexpr transport::ChannelKeys kChannel{.id = 1, .request_key = {1}, .reply_key = {2}};
/// About eight keys' worth. It starts with the time of sending, which the reply repeats.
constexpr std::size_t kRequestBytes = 154;

void answer_until(const std::atomic<bool>& done, transport::DatagramServer& server,
                  std::size_t reply_bytes) {
  std::string reply(reply_bytes, 'r');
  while (!done.load(std::memory_order_relaxed)) {
    for (const transport::DatagramRequest& request : server.receive()) {
      request.message.copy(reply.data(), sizeof(Instant));
      server.reply(request.path, reply);
    }
    server.flush();
  }
}

Histogram ask_for(Duration length, const transport::Endpoint& server, unsigned window) {
  transport::DatagramClient client(server, kChannel);
  transport::ReceiveBuffer buffer;
  Histogram round_trips;
  std::string request(kRequestBytes, 'q');
  std::size_t in_flight = 0;
  for (const Instant end = Clock::now() + length; Clock::now() < end;) {
    for (; in_flight < window; ++in_flight) {
      const Instant now = Clock::now();
      std::memcpy(request.data(), &now, sizeof now);
      client.send(request);
    }
    in_flight -= client.receive(buffer, [&](std::string_view reply) {
      Instant sent;
      std::memcpy(static_cast<void*>(&sent), reply.data(), sizeof sent);
      round_trips.record(Clock::now() - sent);
    });
  }
  return round_trips;
}

}  // namespace

Report time_sealing(const Trial& trial, std::size_t message_bytes) {
  transport::Sealer sealer(kChannel.id, kChannel.reply_key);
  transport::Reassembler reassembler(kChannel.id, kChannel.reply_key);
  const std::string message(message_bytes, 'm');
  std::string train(transport::train_bytes(message_bytes), '\0');
  Histogram pairs;
  std::uint64_t wrong = 0;
  for (const Instant end = Clock::now() + trial.length; Clock::now() < end;) {
    const Instant start = Clock::now();
    sealer.seal(message, train.data());
    wrong += 1 - reassembler.add(train, [](std::string_view) {});
    pairs.record(Clock::now() - start);
  }
  return Report()
      .set("bytes", message_bytes)
      .set("seal_and_open_us", pairs.quantile_us(0.5))
      .set("wrong", wrong);
}

Report time_datagrams(const Trial& trial, std::size_t reply_bytes, unsigned window) {
  transport::DatagramServer server(transport::Endpoint::loopback());
  server.add_channel(kChannel, nullptr);
  std::atomic<bool> done = false;
  Histogram round_trips;
  run_threads(2, trial.cpus, [&](unsigned index) {
    if (index == 0) {
      answer_until(done, server, reply_bytes);
    } else {
      round_trips = ask_for(trial.length, server.endpoint(), window);
      done = true;
    }
  });
  return Report()
      .set("reply_bytes", reply_bytes)
      .set("window", window)
      .set("requests_per_s", static_cast<double>(round_trips.count()) / to_seconds(trial.length))
      .merge(round_trips.report())
      .set("wrong", server.counters().rejected);
}

}  // namespace farheap::bench
