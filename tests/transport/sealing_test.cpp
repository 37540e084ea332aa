// The cipher, the replay window and reassembly, with no sockets.
#include <absl/strings/escaping.h>

#include <set>

#include "link_fixture.hpp"
#include "transport/openssl.hpp"
#include "transport/reassembler.hpp"

namespace farheap::transport {
namespace {

constexpr ChannelKeys::Key kKey{7};

std::string seal_train(Sealer& sealer, std::string_view message) {
  std::string train(train_bytes(message.size()), '\0');
  sealer.seal(message, train.data());
  return train;
}

std::vector<std::string> add(Reassembler& reassembler, std::string packets) {
  std::vector<std::string> messages;
  reassembler.add(packets, [&](std::string_view message) { messages.emplace_back(message); });
  return messages;
}

TEST(CipherTest, MatchesTheGcmSpecificationsSecondTestCase) {
  std::string sealed(32, '\0');
  Cipher({}).seal(0, std::string(16, '\0'), sealed.data());
  EXPECT_EQ(absl::BytesToHexString(sealed),
            "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

TEST(CipherTest, AgreesWithOpenSslsPlainInterface) {
  Cipher cipher(kKey);
  for (const int size : {0, 1, 15, 16, 17, 95, 96, 289, 1408, 3073, 61440}) {
    const std::string plain = random_bytes(size);
    const std::array<unsigned char, 12> nonce{static_cast<unsigned char>(size), 1};
    std::string expected(size + kTagBytes, '\0');
    const Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    int count = 0;
    EVP_EncryptInit_ex(context.get(), EVP_aes_128_gcm(), nullptr, kKey.data(), nonce.data());
    EVP_EncryptUpdate(context.get(), as_unsigned(expected.data()), &count,
                      as_unsigned(plain.data()), size);
    EVP_EncryptFinal_ex(context.get(), nullptr, &count);
    EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagBytes, expected.data() + size);

    const std::uint64_t counter = 256 + nonce[0];
    std::string sealed(expected.size(), '\0');
    cipher.seal(counter, plain, sealed.data());
    EXPECT_TRUE(sealed == expected) << size;
    EXPECT_FALSE(cipher.open(counter + 1, expected));
    EXPECT_TRUE(cipher.open(counter, sealed) && sealed.starts_with(plain)) << size;
  }
}

bool opens_under(Cipher cipher, std::string train) {
  return cipher.open(PacketHeader::parse(train)->counter, std::span(train).subspan(kHeaderBytes));
}

TEST(KeyRotationTest, EachKeySealsABoundedRunAndOvertakenMessagesStillOpen) {
  Sealer sealer(1, kKey);
  Reassembler reassembler(1, kKey);
  for (std::uint64_t generation = 0; generation < 2; ++generation) {
    std::string last;
    for (std::uint64_t i = generation; i < kMessagesPerKey; ++i) last = seal_train(sealer, "last");
    const std::string first = seal_train(sealer, "first");
    EXPECT_TRUE(opens_under(KeyGeneration(kKey, generation).cipher, last));
    EXPECT_FALSE(opens_under(KeyGeneration(kKey, generation).cipher, first));

    std::string forged = first;
    PacketHeader{.channel = 1, .counter = kCounterLimit - 1}.write(forged.data());
    EXPECT_TRUE(add(reassembler, forged).empty());
    EXPECT_EQ(add(reassembler, first), std::vector<std::string>{"first"});
    EXPECT_EQ(add(reassembler, last), std::vector<std::string>{"last"});
    EXPECT_TRUE(add(reassembler, first + last).empty());
  }
}

TEST(KeyRotationTest, AMessageThatIsNotMarkedAsRotatedHasTheFirstKey) {
  std::string sealed(5 + kTagBytes, '\0');
  const std::uint64_t plain_counter = 5 * kMessagesPerKey;
  Cipher(kKey).seal(plain_counter, "hello", sealed.data());
  Opener opener(kKey);
  EXPECT_EQ(opener.open(plain_counter, sealed), "hello");
}

TEST(ReplayWindowTest, MatchesASetOfEveryCounterSeen) {
  std::mt19937_64 random(1);
  ReplayWindow window;
  std::set<std::uint64_t> seen;
  std::uint64_t newest = 0;
  for (int i = 0; i < 200'000; ++i) {
    const std::uint64_t ahead = random() % (i % 1000 == 0 ? 5000 : 70);
    const std::uint64_t counter = newest + ahead - std::min(newest, random() % 1200);
    const bool fresh = !seen.contains(counter) && counter + ReplayWindow::kSpan > newest;
    ASSERT_EQ(window.is_fresh(counter), fresh) << counter;
    if (!fresh) continue;
    window.accept(counter);
    seen.insert(counter);
    newest = std::max(newest, counter);
  }
}

TEST(ReassemblerTest, JoinsShuffledFragmentsOfManyMessages) {
  Sealer sealer(1, kKey);
  Reassembler reassembler(1, kKey);
  std::mt19937 random(2);
  for (int round = 0; round < 20; ++round) {
    std::multiset<std::string> sent;
    std::vector<std::string> packets;
    for (std::size_t i = 0; i < Reassembler::kSlots; ++i) {
      const std::string train =
          seal_train(sealer, *sent.insert(random_bytes(random() % 20'000, random())));
      for (std::size_t at = 0; at < train.size(); at += kPacketBytes) {
        packets.insert(packets.end(), 1 + (random() % 2), train.substr(at, kPacketBytes));
      }
    }
    std::ranges::shuffle(packets, random);
    std::multiset<std::string> received;
    for (const std::string& packet : packets) {
      for (const std::string& message : add(reassembler, packet)) received.insert(message);
    }
    ASSERT_TRUE(received == sent);
  }
}

TEST(ReassemblerTest, SeparatesMessagesThatTheKernelJoined) {
  Sealer sealer(1, kKey);
  Reassembler reassembler(1, kKey);
  const std::string full = random_bytes((2 * kFragmentBytes) - kTagBytes);
  const std::string cut = random_bytes(5000);
  std::string packets = seal_train(sealer, full);
  packets += seal_train(sealer, cut);
  EXPECT_TRUE(add(reassembler, packets.substr(0, 4 * kPacketBytes)) == std::vector{full});
  EXPECT_TRUE(add(reassembler, packets.substr(4 * kPacketBytes)) == std::vector{cut});
}

TEST(ReassemblerTest, SeparatesJoinedPacketsOfEveryLength) {
  constexpr ChannelId kChannel = 0x9E3779B97F4A7C15;
  Sealer sealer(kChannel, kKey);
  Reassembler reassembler(kChannel, kKey);
  for (std::size_t size = 0; fragment_count(size) == 1; ++size) {
    const std::vector messages{random_bytes(size, 1), random_bytes(size, 2),
                               random_bytes(size / 2, 3)};
    const std::string first = seal_train(sealer, messages[0]);
    std::string packets = first + first;  // The network has sent it twice.
    for (std::size_t i = 1; i < messages.size(); ++i) packets += seal_train(sealer, messages[i]);
    ASSERT_TRUE(add(reassembler, packets) == messages) << size;
  }
}

TEST(ReassemblerTest, SeparatesALastFragmentFromTheMessageThatWasJoinedToIt) {
  Sealer sealer(1, kKey);
  Reassembler reassembler(1, kKey);
  const std::vector messages{random_bytes(2000), random_bytes(100)};
  const std::string train = seal_train(sealer, messages[0]);
  EXPECT_TRUE(add(reassembler, train.substr(0, kPacketBytes)).empty());
  EXPECT_TRUE(add(reassembler, train.substr(kPacketBytes) + seal_train(sealer, messages[1])) ==
              messages);
}

TEST(ReassemblerTest, ForgedFragmentsNeitherPassNorBlockLaterMessages) {
  Sealer sealer(1, kKey);
  Reassembler reassembler(1, kKey);
  const std::string message = random_bytes(3000);
  const std::string train = seal_train(sealer, message);
  for (std::uint64_t i = 0; i < 1000; ++i) {
    std::string forged = train.substr(0, kPacketBytes);
    PacketHeader{.channel = 1, .counter = kCounterLimit - 1 - i, .count = 44}.write(forged.data());
    EXPECT_TRUE(add(reassembler, forged).empty());
  }
  std::string altered = train;
  altered[2000] ^= 1;
  EXPECT_TRUE(add(reassembler, altered).empty());
  EXPECT_TRUE(add(reassembler, train.substr(kPacketBytes)).empty());
  EXPECT_TRUE(add(reassembler, train.substr(0, kPacketBytes)) == std::vector{message});
  EXPECT_TRUE(add(reassembler, train).empty());
}

}  // namespace
}  // namespace farheap::transport
