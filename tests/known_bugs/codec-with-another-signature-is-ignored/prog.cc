#include <atomic>
#include <chrono>
#include <farheap/farheap.hpp>
#include <iostream>
#include <sstream>
#include <string>
#include <thread>
using namespace farheap;
using namespace std::chrono_literals;

struct Login {
  std::string user;
};
struct Session {
  std::string user, password;
};

template <>
struct farheap::Codec<Login> {
  static constexpr bool kEncodesEqualKeysAlike = true;
  static void encode(const Login& login, std::string& out) {
    for (const unsigned char c : login.user) out += static_cast<char>(std::tolower(c));
  }
  static Login decode(BYTES bytes) { return {std::string(bytes)}; }
};
template <>
struct farheap::Codec<Session> {
  static void encode(const Session& session, std::string& out) { out += session.user; }
  static Session decode(BYTES bytes) { return {std::string(bytes), ""}; }
};

int main() {
  auto heap = Heap::open("h");
  auto sessions = heap.root<HashMap<Login, Session>>("sessions");
  sessions.put({"ann"}, {"ann", "opensesame"});
  const bool found = sessions.contains({"ANN"});
  const Session stored = sessions.get({"ann"}).value();
  std::cout << "ANN was " << (found ? "found" : "missed")
            << ", and the field that the Codec leaves out is \"" << stored.password << "\"\n";
  return found && stored.password.empty() ? 0 : 10;
}
