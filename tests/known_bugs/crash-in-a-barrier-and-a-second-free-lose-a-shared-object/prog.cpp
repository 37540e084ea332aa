// prog HEAP restart|after|MICROSECONDS
#include <csignal>
#include <farheap/farheap.hpp>
#include <iostream>
#include <thread>

struct Holder {
  farheap::SharedField<int> profile;
};

int main(int, char** argv) {
  const std::string mode = argv[2];
  auto heap = farheap::Heap::open(argv[1]);
  auto users = heap.root<farheap::HashMap<int, Holder>>("users");
  auto sessions = heap.root<farheap::HashMap<int, farheap::Ptr<Holder>>>("sessions");
  if (mode == "restart") {
    int left = 0, gone = 0;
    for (const auto& [key, session] : sessions) left += session.exists(), session.free();
    sessions.clear();
    heap.flush();
    for (const auto& [key, user] : users) gone += !user.profile.get().exists();
    std::cout << left << " sessions were left, and " << gone << " of " << users.size()
              << " users have lost their profile\n";
    return gone == 0 ? 0 : 10;
  }
  for (int key = 0; key < 4000; ++key) {
    const auto profile = farheap::make_shared<int>(heap, key);
    users.put(key, Holder{profile});
    sessions.put(key, heap.make<Holder>(profile));
  }
  heap.flush();
  for (const auto& [key, session] : sessions) session.free();
  std::thread flusher([&] { heap.flush(); });
  mode == "after" ? flusher.join()
                  : std::this_thread::sleep_for(std::chrono::microseconds(std::stol(mode)));
  raise(SIGKILL);  // Before sessions.clear().
}
