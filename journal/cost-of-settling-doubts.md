# What settling doubts costs
