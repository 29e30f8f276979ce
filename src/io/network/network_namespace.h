#pragma once

namespace lomond {

// A network namespace that has only loopback, if the kernel permits one.
class PrivateNetwork {
 public:
  // Without root, it enters a user namespace, which only a process with one thread can do. The network stays as it is.
  PrivateNetwork();

  // Moves the calling thread, and the threads and processes that it starts later. Does nothing if that is forbidden.
  void enter() const;

 private:
  bool is_permitted_ = false;
};

}  // namespace lomond
