// Reassembly: whatever happens to the packets, only real messages come out, and each at most once.
#include <set>
#include <vector>

#include "fuzzer.hpp"
#include "transport/reassembler.hpp"

namespace farheap {

void fuzz(std::string_view input) {
  using transport::kPacketBytes;
  auto choices = choices_from(input);
  transport::Sealer sealer(1, {7});
  std::set<std::string, std::less<>> awaited;
  std::vector<std::string> packets;
  for (char fill = 'a'; fill < 'e'; ++fill) {
    const std::string message(choices.ConsumeIntegralInRange(1, 5000), fill);
    std::string train(transport::train_bytes(message.size()), '\0');
    sealer.seal(message, train.data());
    awaited.insert(message);
    for (std::size_t at = 0; at < train.size(); at += kPacketBytes)
      packets.push_back(train.substr(at, kPacketBytes));
  }

  transport::Reassembler reassembler(1, {7});
  for (int round = 0; round < 40 && choices.remaining_bytes() != 0; ++round) {
    std::string datagram;
    const auto first = choices.ConsumeIntegral<std::uint8_t>();
    const int count = choices.ConsumeIntegralInRange(1, 5);
    for (int i = 0; i < count; ++i) datagram += packets[(first + i) % packets.size()];
    if (choices.ConsumeBool()) {
      const std::string patch = choices.ConsumeRandomLengthString(20);
      datagram.replace(choices.ConsumeIntegralInRange<std::size_t>(0, datagram.size()),
                       patch.size(), patch);
    }
    reassembler.add(datagram, [&](std::string_view message) {
      const std::size_t erased = awaited.erase(std::string(message));
      FARHEAP_CHECK(erased == 1);
    });
  }
}

}  // namespace farheap
