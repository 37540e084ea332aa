// An owner for tests to kill, pause and cut off. It opens the heap "test", and obeys the lines that
// are added to the file named by its first argument. After each it prints "done", "fenced" or
// "unavailable". The second argument is the heap's timeout in milliseconds. The third is "open",
// "ask", "after-silence", or "take-over", which fences at once.
//
//   write BEGIN END VERSION     flush     evict BEGIN END     make BEGIN END     clear
//   read BEGIN END              count
//   churn BEGIN END             writes and flushes versions 2, 3, ..., printing "saved N" for each
//   push BEGIN END              onto the vector "numbers"
//   close     exit     return   the last two with status 0, and only `return` destroys the `Heap`
//   fill-temporary              with more than the budget holds
//   static                      moves the `Heap` into a static variable
//   leave BEGIN END VERSION     the first thread ends, and then another writes and ends
//   exit-half-written           in the midst of a change that cannot be undone
//   stick                       one thread stays in an update of "numbers", and another keeps
//   saving
//   stick-in-map                the same, in an update of a map's unsaved entry
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <future>
#include <iostream>
#include <optional>
#include <sstream>
#include <thread>

#include "faults/table.hpp"

namespace farheap::faults {
namespace {

std::optional<Heap> static_heap;

[[noreturn]] void leave_to_writer(Heap& heap, Keys keys, Version version) {
  static_heap = std::move(heap);
  std::thread([=, first = pthread_self()] {
    pthread_join(first, nullptr);
    Table(*static_heap).write(keys, version);  // NOLINT(bugprone-unchecked-optional-access)
  }).detach();
  pthread_exit(nullptr);
}

[[noreturn]] void exit_half_written(Heap& heap) {
  const auto raw = heap.root<HashMap<std::string, std::string>>("raw");
  const ObjectSpace& space = raw.space();
  space.put("key", "old");
  WritePin pin = space.write("key");
  pin.bytes()[0] = '!';
  std::exit(0);  // NOLINT(concurrency-mt-unsafe)
}

void stick_beside_saves(Heap& heap, bool is_in_map) {
  std::promise<void> entered;
  std::future<void> has_entered = entered.get_future();
  std::thread([numbers = heap.root<Vector<std::uint32_t>>("numbers"),
               map = heap.root<HashMap<int, std::uint32_t>>("stuck"), is_in_map,
               entered = std::move(entered)]() mutable {
    const auto stay = [&](std::uint32_t& /*number*/) {
      for (entered.set_value();;) pause();
    };
    if (!is_in_map) numbers.back().update(stay);
    map.put(0, 0);
    map.update(0, stay);
  }).detach();
  has_entered.wait();
  std::thread([busy = heap.root<HashMap<int, int>>("busy")]() mutable {
    while (true) try {
        busy.put(1, 1);
        busy.ref(1).evict();
      } catch (const Unavailable&) {  // NOLINT(bugprone-empty-catch)
      }
  }).detach();
}

void obey(const std::string& line, Heap& heap, Table& table) {
  std::string verb;
  Keys keys;
  Version version = 0;
  std::istringstream(line) >> verb >> keys.begin >> keys.end >> version;
  if (verb == "write") table.write(keys, version);
  if (verb == "flush") heap.flush();
  if (verb == "clear") table.map().clear();
  if (verb == "count") table.map().size();
  if (verb == "close") heap.close();
  if (verb == "exit") std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  if (verb == "leave") leave_to_writer(heap, keys, version);
  if (verb == "exit-half-written") exit_half_written(heap);
  if (verb.starts_with("stick")) stick_beside_saves(heap, verb == "stick-in-map");
  for (std::uint32_t key = keys.begin; key < keys.end; ++key) {
    if (verb == "evict") table.map().ref(key).evict();
    if (verb == "read") table.map().get(key);
    if (verb == "push") heap.root<Vector<std::uint32_t>>("numbers").push_back(key);
    if (verb == "make") heap.make<std::uint32_t>(key);
  }
  for (version = 2; verb == "churn"; ++version) {
    table.write(keys, version);
    heap.flush();
    std::cout << "saved " << version << '\n' << std::flush;
  }
  if (verb == "fill-temporary") {
    static auto notes = heap.temporary<HashMap<int, std::array<char, 2000>>>();
    for (int key = 0; key < 24'000; ++key) notes.put(key, {});
  }
  if (verb == "exit-as-owner") {
    const UniquePtr<int> owner = make_unique<int>(heap, 1);
    std::exit(0);  // NOLINT(concurrency-mt-unsafe)
  }
  if (verb == "static") static_heap = std::move(heap);
}

void serve(const char* commands, std::chrono::milliseconds timeout, const std::string& opening) {
  HeapOptions options{.take_over = opening == "take-over",
                      .timeout = timeout,
                      .ask_for_handover = opening == "ask"};
  if (options.take_over) options.wait_for_owner = Milliseconds(0);
  if (opening == "after-silence") options.replace_silent_owner_after = std::chrono::seconds(3);
  Heap heap = open_heap(options);
  Table table(heap);
  std::ifstream file(commands);
  for (std::string line;;) {
    if (!std::getline(file, line)) {
      file.clear();
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      continue;
    }
    if (line == "return") return;
    try {
      obey(line, heap, table);
      std::cout << "done\n" << std::flush;
    } catch (const Fenced&) {
      std::cout << "fenced\n" << std::flush;
    } catch (const Unavailable&) {
      std::cout << "unavailable\n" << std::flush;
    }
  }
}

}  // namespace
}  // namespace farheap::faults

int main(int argc, char** argv) try {
  if (argc != 4) return 1;
  farheap::faults::serve(argv[1], std::chrono::milliseconds(std::stoi(argv[2])), argv[3]);
  return 0;
} catch (const std::exception& error) {
  std::cout << error.what() << '\n';
  return 1;
}
