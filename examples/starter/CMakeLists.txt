cmake_minimum_required(VERSION 3.25)
set(CMAKE_BUILD_TYPE RelWithDebInfo CACHE STRING "Debug, Release or RelWithDebInfo")
project(quoter LANGUAGES CXX)

find_package(lomond REQUIRED HINTS "@LOMOND_PREFIX@")
lomond_add_strategy(quoter quoter.cpp)
