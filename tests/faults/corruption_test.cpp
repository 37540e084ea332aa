// Bytes that change in a server's memory.
#include <future>

#include "faults/fault_test.hpp"
#include "faults/server_memory.hpp"

namespace farheap::faults {
namespace {

constexpr std::string_view kMark = "<the middle of a value>";
constexpr std::uint32_t kObjects = 64;

class Corruption : public FaultTest {
 protected:
  static std::string value(std::uint32_t key) {
    return std::to_string(key) + std::string(kMark) + std::string(200, 'x');
  }

  void store_objects() {
    for (std::uint32_t key = 0; key < kObjects; ++key) table().map().put(key, value(key));
    table().push_out({0, kObjects});
  }

  /// Returns how many values it damaged.
  std::size_t corrupt(std::size_t index) {
    const pid_t pid = pool().pid(NodeKind::kServer, index);
    stage().pause(server(index));
    const std::vector<std::uint64_t> addresses = find_in_memory(pid, kMark);
    for (const std::uint64_t address : addresses) overwrite_memory(pid, address, "!");
    stage().resume(server(index));
    return addresses.size();
  }

  /// The keys that read back. A wrong value or "not found" fails the test.
  std::uint32_t count_readable() {
    table().push_out({0, kObjects});
    std::uint32_t readable = 0;
    for (std::uint32_t key = 0; key < kObjects; ++key) {
      try {
        EXPECT_EQ(table().map().get(key), value(key));
        ++readable;
      } catch (const DataLost&) {
        continue;
      }
    }
    return readable;
  }
};

TEST_F(Corruption, OfOneCopyIsCaughtAndMended) {
  start({.servers = 2, .server = {.capacity_bytes = 32 * kMiB}});
  open();
  store_objects();
  ASSERT_GE(corrupt(0), kObjects);

  // Every read has to meet the bad copy, so the good one's answers are held back for a while.
  network().block("server-1", kMe);
  auto healed = std::async(std::launch::async, [&] {
    std::this_thread::sleep_for(1s);
    network().heal();
  });
  TaskGroup reads;
  for (std::uint32_t key = 0; key < kObjects; ++key) {
    reads.spawn([&, key] { EXPECT_EQ(table().map().get(key), value(key)); });
  }
  reads.wait();
  healed.get();

  wait_until_whole();
  lose_server(1, {0, kObjects});
  EXPECT_EQ(count_readable(), kObjects);
}

TEST_F(Corruption, OfBothCopiesIsDataLost) {
  start({.servers = 2, .server = {.capacity_bytes = 32 * kMiB}});
  open();
  store_objects();
  for (const std::size_t index : {0, 1}) ASSERT_GE(corrupt(index), kObjects);
  EXPECT_EQ(count_readable(), 0);
  EXPECT_THROW(table().map().begin(), DataLost);
  store_objects();
  EXPECT_EQ(count_readable(), kObjects);
}

class CorruptKeys : public FaultTest {
 protected:
  using Map = HashMap<std::string, std::uint32_t>;

  static std::string key(std::uint32_t number) {
    return std::to_string(number) + (number % 2 == 0 ? "<an even key>" : "<an odd key>");
  }

  void store_keys() {
    start({.servers = 2, .server = {.capacity_bytes = 32 * kMiB}});
    open();
    map_ = heap().root<Map>("named");
    for (std::uint32_t number = 0; number < kObjects; ++number) map_->put(key(number), number);
    heap().flush();
    for (std::uint32_t number = 0; number < kObjects; ++number) map_->ref(key(number)).evict();
  }

  void garble(std::size_t index, std::string_view text) {
    const pid_t pid = pool().pid(NodeKind::kServer, index);
    stage().pause(server(index));
    const std::vector<std::uint64_t> addresses = find_in_memory(pid, text);
    for (const std::uint64_t address : addresses) overwrite_memory(pid, address, "????");
    stage().resume(server(index));
    ASSERT_GE(addresses.size(), kObjects / 2);
  }

  std::uint32_t count_in_loop() {
    std::uint32_t count = 0;
    for (const auto& [name, number] : *map_) count += name == key(number) ? 1 : kObjects + 1;
    return count;
  }

  std::optional<Map> map_;
};

TEST_F(CorruptKeys, OfOneCopyAreListedByTheOther) {
  store_keys();
  garble(0, "<an even key>");
  garble(1, "<an odd key>");
  EXPECT_EQ(count_in_loop(), kObjects);
  for (std::uint32_t number = 0; number < kObjects; ++number) {
    EXPECT_EQ(map_->get(key(number)), number);
  }
}

TEST_F(CorruptKeys, OfBothCopiesEndALoopWithDataLostAndStillRead) {
  store_keys();
  for (const std::size_t index : {0, 1}) garble(index, "<an odd key>");
  EXPECT_THROW(count_in_loop(), DataLost);
  for (std::uint32_t number = 0; number < kObjects; ++number) {
    EXPECT_EQ(map_->get(key(number)), number);
  }
}

}  // namespace
}  // namespace farheap::faults
